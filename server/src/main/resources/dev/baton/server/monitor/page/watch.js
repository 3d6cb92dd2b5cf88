// The page: it polls the node that served it, and shows the answers.
// Names come from users, so all text enters the document through text nodes.

import {showClients} from './clients.js';
import {
  bound,
  bytes,
  count,
  DiskTrends,
  diskUsed,
  duration,
  groupsBehind,
  percent,
  percentile,
  Rates,
  sum,
  wait,
} from './figures.js';
import {colour, PartitionMap, PHASES, prepare} from './map.js';
import {
  DISK_WARNING_MS,
  hasStranded,
  RETENTION_DANGER,
  SLOW_HANDOFF_MS,
  SLOW_WRITE_MS,
  STANDBY_LAG_MS,
  warnings,
} from './warnings.js';

const POLL_MS = 1000;
const MOVE_POLL_MS = 3000;
const CLIENTS_POLL_MS = 10_000;
const TIMEOUT_MS = 5000;
const TREND_POINTS = 120;
const LISTED_GROUPS = 8;
const LINK_QUEUE_MS = 100;
const TROUBLED = new Set(['down', 'lapsed']);
const RESOURCES = {loop: 'CPU', disk: 'disk', link: 'network'};
const SHADE_NAMES = {
  outside: 'not moving',
  'member-down': 'short of a member',
  unavailable: 'unavailable',
};

const $ = (selector) => document.querySelector(selector);
const map = new PartitionMap($('#map'), $('#tip'));
const rates = new Rates();
const disks = new DiskTrends();
const tiles = new Map();
const clusterCards = new Map();

/** The answer of /v1/move, which knows the time left and what is stuck. */
let details = null;
let groups = [];
let moving = false;
/** A hold goes on using the link. */
let followed = false;
let heardAtMs = Date.now();

function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

const cell = (text, className = '') => element('td', className, text);

/** Leaves alone what has not changed, so that it can be selected and copied. */
function fill(parent, children) {
  const draft = element('div', '', ...children);
  if (
    ![...draft.childNodes].every((child, i) => child.isEqualNode(parent.childNodes[i] ?? null)) ||
    draft.childNodes.length !== parent.childNodes.length
  ) {
    parent.replaceChildren(...children);
  }
}

function timeLeft({secondsLeft, bytesLeft}) {
  return secondsLeft >= 0
    ? `about ${duration(secondsLeft * 1000)} left`
    : `time left unknown while it is held up, with ${bytes(bytesLeft)} to copy`;
}

function showHeader({status, move, phases}) {
  const total = sum(Object.values(phases));
  const complete =
    move?.state === 'running' && phases.held + phases.released === total && !hasStranded(status);
  let state = move?.state === 'running' && details?.gate ? 'waiting' : move?.state;
  if (complete) state = phases.held > 0 ? 'held' : 'complete';
  moving = Boolean(move) && !complete;
  followed = moving || Boolean(status.hold);
  $('#headline').textContent = move ? `${move.from} → ${move.to}` : 'no move';
  Object.assign($('#state'), {hidden: !move, textContent: state, className: `pill ${state}`});
  $('#timing').textContent = !move
    ? ''
    : [
        `${count(phases.released)} of ${count(total)} released`,
        phases.held > 0 && `${count(phases.held)} held until baton move release`,
        `started ${duration(Date.now() - move.startedMs)} ago`,
        moving && details && move.state !== 'cancelled' && timeLeft(details.progress),
      ]
        .filter(Boolean)
        .join(' · ');
  $('#source').className = 'quiet';
  $('#source').textContent = `as node ${status.node} sees it`;
}

function showTile(title, value, note, point, bad = false) {
  if (!tiles.has(title)) {
    const parts = [
      element('h3', '', title),
      element('strong', ''),
      element('p', 'quiet'),
      element('canvas', ''),
    ];
    tiles.set(title, {parts, trend: []});
    $('#tiles').append(element('div', 'card', ...parts));
  }
  const {
    parts: [, strong, p, canvas],
    trend,
  } = tiles.get(title);
  strong.textContent = value;
  strong.className = bad ? 'bad' : '';
  p.textContent = p.title = note;
  if (rates.areKnown && trend.push(point ?? 0) > TREND_POINTS) trend.shift();
  const context = prepare(canvas, 28);
  const step = canvas.clientWidth / Math.max(trend.length - 1, 30),
    top = Math.max(...trend, 1);
  for (const [i, each] of trend.entries()) context.lineTo(i * step, 27 - (each / top) * 25);
  context.strokeStyle = colour('draining');
  context.lineWidth = 1.5;
  context.stroke();
}

function hideTileUnless(title, shown) {
  if (tiles.has(title)) tiles.get(title).parts[0].parentNode.hidden = !shown;
}

function showWaitTiles({status, bucketsMs}) {
  const loads = status.clusters.flatMap((cluster) => cluster.nodes).map((node) => node.load);
  const longestMs = Math.max(0, ...loads.map((load) => load.writeWaitMs)),
    ageMs = Math.max(0, ...loads.map((load) => load.recordAgeMs));
  const p99 = (name, answers) => percentile(rates.histogram(name, answers), bucketsMs, 0.99);
  showTile(
    'Longest write wait',
    wait(longestMs),
    ageMs > longestMs ? `records up to ${wait(ageMs)} old` : 'from socket to answer',
    longestMs,
    longestMs >= SLOW_WRITE_MS,
  );
  const longestSeal = percentile(rates.histogram('sealToOpen'), bucketsMs, 1);
  showTile(
    'Seal to open, p99',
    bound(p99('sealToOpen')),
    longestSeal === null ? 'none in the last 10 s' : `longest ${bound(longestSeal)}`,
    Math.min(p99('sealToOpen', 1), bucketsMs.at(-1)),
    p99('sealToOpen') > SLOW_HANDOFF_MS,
  );
}

function showTiles({status, vitals}) {
  const writes = rates.total('writes'),
    copied = rates.total('copied'),
    forwarded = rates.total('forwarded');
  const held = sum(vitals, (node) => node.heldRequests),
    lag = sum(vitals, (node) => node.consumerLag);
  const left = details?.progress.bytesLeft ?? sum(vitals, (node) => node.missingBytes);
  showTile(
    'Batches written',
    `${count(writes)}/s`,
    `${count(sum(vitals, (node) => node.connections))} connections`,
    writes,
  );
  showTile(
    'Batches forwarded',
    `${count(forwarded)}/s`,
    `${count(held)} requests held now`,
    forwarded,
  );
  showTile('History copy', `${bytes(copied)}/s`, `${bytes(left)} left`, copied);
  // Only a leader knows its partition's lag.
  const unknown = status.partitions - sum(vitals, (node) => node.lagPartitions);
  const atLeast = lag > 0 ? `≥ ${count(lag)}` : '–';
  showTile(
    'Consumer lag, records',
    unknown > 0 ? atLeast : count(lag),
    unknown > 0
      ? `unknown for ${count(unknown)} of ${count(status.partitions)} partitions`
      : groups.length > 0
        ? `worst: ${groups[0].group}`
        : 'no group is behind',
    lag,
  );
}

function showHoldTile({status: {hold}}) {
  hideTileUnless('Standbys behind', hold);
  if (!hold) return;
  const known = hold.unknownPartitions === 0;
  const lag = hold.ms >= STANDBY_LAG_MS && duration(hold.ms);
  showTile(
    'Standbys behind',
    known ? lag || 'in step' : lag ? `≥ ${lag}` : '–',
    known
      ? `${count(hold.records)} records`
      : `unknown for ${count(hold.unknownPartitions)} of ${count(hold.partitions)} partitions`,
    hold.ms,
    Boolean(lag),
  );
}

function showLinkTile() {
  const link = details?.progress.link;
  hideTileUnless('Link, round trip', link);
  if (!link) return;
  showTile(
    'Link, round trip',
    wait(link.roundTripMs),
    `→ ${bytes(link.toTarget)}/s ← ${bytes(link.toSource)}/s`,
    link.roundTripMs,
    link.roundTripMs - link.leastRoundTripMs >= LINK_QUEUE_MS,
  );
}

function showDiskTile({vitals}) {
  const measured = vitals.filter((node) => node.disk);
  const [fullest] = measured.toSorted((a, b) => diskUsed(b.disk) - diskUsed(a.disk));
  if (!fullest) return;
  const times = measured.map((node) => disks.msLeft(node.id)).filter((ms) => ms !== null);
  const soonest = Math.min(...times);
  let note = `${bytes(fullest.disk.freeBytes)} free on ${fullest.id}`;
  if (soonest < Infinity)
    note = soonest > 0 ? `one is full in ${duration(soonest)}` : 'one is full';
  const used = diskUsed(fullest.disk);
  const bad = fullest.disk.filling || soonest < DISK_WARNING_MS;
  showTile('Fullest disk', percent(used), note, used, bad);
}

function swatch(shade) {
  const made = element('i', '');
  made.style.background = `var(--${shade})`;
  return made;
}

function showMap(overview) {
  const shades = map.update(overview);
  const entry = (shade, name, number) =>
    element('li', '', swatch(shade), name, element('b', '', count(number)));
  fill($('#legend'), [
    ...(overview.move ? PHASES : []).map((phase) => entry(phase, phase, overview.phases[phase])),
    ...Object.entries(SHADE_NAMES)
      .filter(([shade]) => shades[shade])
      .map(([shade, name]) => entry(shade, name, shades[shade])),
  ]);
  $('#progress').hidden = !overview.move;
  PHASES.toReversed().forEach((phase, i) => {
    const bar = $('#progress').children[i] ?? $('#progress').appendChild(swatch(phase));
    bar.style.flexGrow = overview.phases[phase];
  });
}

function showWarnings(overview) {
  const found = warnings(overview, {rates, disks, groups, details, moving});
  const grave = found.some((warning) => warning.grave);
  document.title = grave ? '(!) Baton' : 'Baton';
  $('#warnings').hidden = found.length === 0;
  $('#warnings').classList.toggle('grave', grave);
  fill(
    $('#warnings ul'),
    found.map(({grave, what, why = '', remedy}) =>
      element(
        'li',
        '',
        element('b', grave ? 'bad' : '', what),
        element('span', '', why),
        element('span', 'quiet', remedy ? `→ ${remedy}` : ''),
      ),
    ),
  );
}

function showGroups() {
  $('#groups').hidden = groups.length === 0;
  fill(
    $('#groups tbody'),
    groups
      .slice(0, LISTED_GROUPS)
      .map(({group, partition, records, retentionUsed}) =>
        element(
          'tr',
          '',
          cell(group),
          cell(partition),
          cell(count(records)),
          cell(percent(retentionUsed), retentionUsed >= RETENTION_DANGER ? 'bad' : ''),
        ),
      ),
  );
}

function nodeRow(node, vitals) {
  const rate = rates.of(node.id);
  const {writeWaitMs, shortOf} = node.load;
  const disk = vitals?.disk;
  return element(
    'tr',
    '',
    cell(node.id),
    cell(node.zone),
    cell(
      [node.stage, node.duty, node.slow && `slow: ${node.slow}`].filter(Boolean).join(', '),
      TROUBLED.has(node.stage) || node.slow ? 'bad' : '',
    ),
    cell(count(node.leads)),
    cell(count(node.seats)),
    cell(vitals ? count(vitals.connections) : '–'),
    cell(rate ? count(rate.writes) : '–'),
    cell(writeWaitMs > 0 ? wait(writeWaitMs) : '–', writeWaitMs >= SLOW_WRITE_MS ? 'bad' : ''),
    shortOf.length > 0 ? cell(shortOf.map((each) => RESOURCES[each]).join(', '), 'bad') : cell('–'),
    cell(rate?.copied ? `${bytes(rate.copied)}/s` : '–'),
    cell(disk ? percent(diskUsed(disk)) : '–', disk?.filling ? 'bad' : ''),
  );
}

function showClusters({status, vitals}) {
  const vitalsOf = new Map(vitals.map((node) => [node.id, node]));
  const titles = [
    'Node',
    'Zone',
    'Stage',
    'Leads',
    'Replicas',
    'Clients',
    'Batches/s',
    'Wait',
    'Short of',
    'Copy',
    'Disk',
  ];
  for (const cluster of status.clusters) {
    if (!clusterCards.has(cluster.name)) {
      const summary = element('span', 'quiet'),
        body = element('tbody', '');
      const head = element(
        'thead',
        '',
        element('tr', '', ...titles.map((title) => element('th', '', title))),
      );
      const nodes = element('div', 'nodes', element('table', '', head, body));
      clusterCards.set(cluster.name, {summary, body, nodes});
      $('#clusters').append(
        element(
          'div',
          'card',
          element('div', 'row', element('h2', '', cluster.name), summary),
          nodes,
        ),
      );
    }
    const {summary, body, nodes} = clusterCards.get(cluster.name);
    const members = cluster.nodes.filter((node) => node.duty !== 'removed');
    const up = members.filter((node) => node.stage !== 'down').length;
    const controller = cluster.controller ? `controller ${cluster.controller}` : 'no controller';
    summary.textContent = cluster.retired
      ? 'retired'
      : `${cluster.store} · ${up} of ${members.length} up · ${controller}`;
    nodes.hidden = members.length === 0;
    fill(
      body,
      members.map((node) => nodeRow(node, vitalsOf.get(node.id))),
    );
  }
}

function askForToken(refusal) {
  sessionStorage.removeItem('token');
  $('main').hidden = true;
  $('#sign-in').hidden = false;
  $('#refusal').textContent = refusal;
  $('#source').textContent = '';
  $('#token').focus();
}

/** With a query it is a POST, which changes nothing either. */
async function get(path, query) {
  const headers = {Authorization: `Bearer ${sessionStorage.getItem('token')}`};
  const response = await fetch(path, {
    headers,
    ...(query && {method: 'POST', body: JSON.stringify(query)}),
    cache: 'no-store',
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (response.status === 401) askForToken('The node refused that token.');
  if (response.status !== 200) throw new Error(`the node answered ${response.status}`);
  return response.json();
}

const PARTS = [
  showHeader,
  showWaitTiles,
  showTiles,
  showHoldTile,
  showLinkTile,
  showDiskTile,
  showWarnings,
  showMap,
  showClusters,
  showGroups,
];

async function refresh() {
  const overview = await get('v1/overview').catch(() => null);
  $('main').classList.toggle('stale', !overview);
  if (overview) {
    heardAtMs = Date.now();
    if (!followed || details?.id !== overview.move?.id) details = null;
    $('main').hidden = false;
    rates.update(overview.vitals);
    disks.update(overview.vitals);
    groups = groupsBehind(overview.vitals);
    for (const show of PARTS) show(overview);
  } else if ($('#sign-in').hidden) {
    $('#source').className = 'bad';
    $('#source').textContent =
      `No answer from this node for ${duration(Date.now() - heardAtMs)}. Any other serves this page too.`;
  }
}

/** A tab that nobody sees asks nothing. */
async function poll(periodMs, step) {
  const pause = new Promise((resolve) => setTimeout(resolve, periodMs));
  try {
    if (!document.hidden && sessionStorage.getItem('token')) await step();
  } finally {
    pause.then(() => poll(periodMs, step));
  }
}

const refreshClients = () => showClients(get, fill);

$('#clients').addEventListener('toggle', refreshClients);
$('#clients').addEventListener('change', refreshClients);
$('#filter').addEventListener('input', (event) => map.filter(event.target.value));
$('#sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  const token = $('#token').value.trim();
  $('#sign-in').reset();
  if (!/^[!-~]+$/.test(token)) return askForToken('A token is one word of printable ASCII.');
  sessionStorage.setItem('token', token);
  $('#sign-in').hidden = true;
});
if (!sessionStorage.getItem('token')) askForToken('');
poll(POLL_MS, refresh);
poll(CLIENTS_POLL_MS, refreshClients);
poll(MOVE_POLL_MS, async () => {
  details = followed ? await get('v1/move').catch(() => null) : null;
});
