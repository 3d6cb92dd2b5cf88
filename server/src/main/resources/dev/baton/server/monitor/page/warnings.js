// What needs attention, the gravest first. Each warning says what is wrong, why or where, and what
// helps. A grave one is something that clients notice now.

import {count, duration, percent} from './figures.js';

/** The same limits as in the example alerts. */
export const SLOW_WRITE_MS = 1000;
export const SLOW_HANDOFF_MS = 250;
export const RETENTION_DANGER = 0.8;

/** As HoldLag.IN_STEP_MS. */
export const STANDBY_LAG_MS = 1500;

export const DISK_WARNING_MS = 3_600_000;

const NAMED_GROUPS = 3;

/** Only full disks are listed before unavailable partitions. */
const firstUnavailable = (status) =>
  status.unavailable > 0 && status.problems.find((each) => !each.partition.startsWith('node '));

const isOfClients = (problem) => problem.partition === 'clients';

export const hasStranded = (status) => status.problems.some(isOfClients);

function* stranded({status}) {
  for (const {cause, remedy} of status.problems.filter(isOfClients)) {
    yield {grave: true, what: 'Clients cannot follow the move', why: cause, remedy};
  }
}

function* availability({status}) {
  const first = firstUnavailable(status);
  if (status.unavailable > 0) {
    yield {
      grave: true,
      what: `Unavailable partitions: ${count(status.unavailable)}`,
      why: first ? `${first.cause} (first: ${first.partition})` : '',
      remedy: first?.remedy,
    };
  }
}

/** Each other cause once, with the first partition that has it. */
function* problems({status}) {
  for (const [cause, [first, ...rest]] of Map.groupBy(status.problems, (each) => each.cause)) {
    if (first.remedy && !isOfClients(first) && first !== firstUnavailable(status)) {
      const what = rest.length > 0 ? `${first.partition} and others` : first.partition;
      yield {what, why: cause, remedy: first.remedy};
    }
  }
}

/** What waits, what is short and what has yielded, in the words of `baton status`. */
const load = ({loadNotes}) => loadNotes;

function* nodes({status, vitals}, {disks}) {
  for (const cluster of status.clusters) {
    const down = cluster.nodes
      .filter((node) => node.stage === 'down' && node.duty !== 'removed')
      .map((node) => node.id);
    if (down.length > 0) {
      yield {what: `Nodes of ${cluster.name} that are down:`, why: down.join(', ')};
    }
  }
  const filling = vitals
    .map(({id}) => ({id, ms: disks.msLeft(id)}))
    .filter(({ms}) => ms > 0 && ms < DISK_WARNING_MS);
  if (filling.length > 0) {
    const soonest = Math.min(...filling.map(({ms}) => ms));
    yield {
      what: `At this rate a disk is full in ${duration(soonest)}`,
      why: `nodes ${filling.map(({id}) => id).join(', ')} have under an hour`,
      remedy: 'shorten retention, slow any move, or add nodes',
    };
  }
}

function* readers(_, {groups}) {
  const endangered = groups.filter((lag) => lag.retentionUsed >= RETENTION_DANGER);
  for (const {group, partition, retentionUsed} of endangered.slice(0, NAMED_GROUPS)) {
    yield retentionUsed < 1
      ? {
          what: `Retention is about to overtake ${group}`,
          why: `${percent(retentionUsed)} is used on ${partition}`,
          remedy: "raise the topic's retention, or speed the group up",
        }
      : {
          what: `Records were deleted before ${group} read them`,
          why: `on ${partition}`,
          remedy: 'reset its offsets, or delete it if it is not in use',
        };
  }
}

function* progress({status, move, vitals}, {details, moving}) {
  if (details?.gate && !hasStranded(status)) yield {what: 'The move waits', why: details.gate};
  if (moving && move.state === 'paused') {
    yield {what: 'The move is paused', remedy: 'baton move resume'};
  }
  for (const {count: stuck, phase, partitions, cause, remedy, sinceMs} of details?.stuck ?? []) {
    yield {
      what: `${count(stuck)} ${phase} for ${duration(Date.now() - sinceMs)}`,
      why: `${cause} (first: ${partitions[0]})`,
      remedy,
    };
  }
  for (const node of moving ? [] : vitals.filter((node) => node.dependentClients > 0)) {
    yield {
      what: `Connections that hold up retiring node ${node.id}: ${count(node.dependentClients)}`,
      why: node.dependentExamples.slice(0, 2).join('; '),
    };
  }
}

/** The context is what the page has worked out from this answer and earlier ones. */
export const warnings = (overview, context) =>
  [availability, stranded, load, nodes, readers, progress, problems].flatMap((find) => [
    ...find(overview, context),
  ]);
