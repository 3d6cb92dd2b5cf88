// The table of clients. Each look asks every node, so it asks only while it is open.

import {bytes, count, duration} from './figures.js';

const MAX_ROWS = 200;
const TOPICS_SHOWN = 3;

const $ = (selector) => document.querySelector(`#clients ${selector}`);
let latestSearch = 0;

/** Gives up, with null, once a later search has begun. */
async function search(ask) {
  const own = ++latestSearch;
  const query = {match: $('[type=search]').value.trim(), atRisk: $('[type=checkbox]').checked};
  const found = {clients: [], silent: new Set(), next: 0};
  do {
    const page = await ask('v1/clients', {...query, from: found.next});
    if (own !== latestSearch) return null;
    found.clients = found.clients.concat(page.clients);
    for (const node of page.silentNodes) found.silent.add(node);
    found.next = page.next;
  } while (found.next !== 0 && found.clients.length < MAX_ROWS);
  return found;
}

const isStranded = (client) => client.risks.some((risk) => risk.startsWith('stranded'));

const gravestFirst = (a, b) =>
  isStranded(b) - isStranded(a) ||
  b.risks.length - a.risks.length ||
  a.clientId.localeCompare(b.clientId);

function lastSeen([cluster, atMs]) {
  const agoMs = Date.now() - atMs;
  return `${cluster} ${agoMs < 2000 ? 'now' : `${duration(agoMs)} ago`}`;
}

function row(client) {
  const {topics, risks} = client;
  const made = document.createElement('tr');
  made.className = isStranded(client) ? 'bad' : '';
  for (const [text, title = text] of [
    [client.clientId],
    [client.user],
    [client.host],
    [client.library],
    [
      topics.slice(0, TOPICS_SHOWN).join(', ') + (topics.length > TOPICS_SHOWN ? ', …' : ''),
      topics.join(', '),
    ],
    [count(client.messagesPerSecond)],
    [bytes(client.readBytesPerSecond)],
    [Object.entries(client.lastSeenMs).map(lastSeen).join(', ')],
    [risks.map((risk) => risk.split(':')[0]).join(', '), risks.join('\n')],
  ]) {
    Object.assign(made.insertCell(), {textContent: text, title});
  }
  return made;
}

function summary({clients, silent, next}) {
  const isAll = next === 0 && clients.length <= MAX_ROWS;
  const total = `${next === 0 ? '' : 'over '}${count(clients.length)}`;
  return [
    isAll ? `${total} found.` : `${MAX_ROWS} of ${total}. Filter them, or run baton clients.`,
    silent.size > 0 ? `Nodes ${[...silent].join(', ')} did not list theirs.` : '',
  ].join(' ');
}

/** `ask` posts a query to the admin API, and `fill` puts rows into the table. */
export async function showClients(ask, fill) {
  if (!document.querySelector('#clients').open) return;
  try {
    const found = await search(ask);
    if (found) {
      fill($('tbody'), found.clients.toSorted(gravestFirst).slice(0, MAX_ROWS).map(row));
      $('p').textContent = summary(found);
    }
  } catch (failure) {
    $('p').textContent = `This list may be old: ${failure.message}.`;
  }
}
