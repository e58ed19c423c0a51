// Asks the server once a second, while the page is in view, and shows what it says.

import { showCoordinators, showHotKeys, showStalled } from './cluster.js';
import { h, show } from './dom.js';
import { showFigures } from './figures.js';
import { History } from './history.js';
import { showProfile } from './profile.js';
import { inOrder, showFunctions, showNoFunctions, showRuns } from './runs.js';
import { clock } from './units.js';
import { showWorkers } from './workers.js';

const INTERVAL_MILLIS = 1000;
const TIMEOUT_MILLIS = 15_000;
const LEVELS = { HEALTHY: 'Healthy', DEGRADED: 'Degraded', UNAVAILABLE: 'Unavailable', UNKNOWN: 'Unknown' };

const history = new History();
const main = document.querySelector('main');
let runs = [];
let answeredAt;
let lastStatus;

/** The run that the address names, or else the first in the list. */
function chosenRun() {
  return /^#[0-9a-f]{1,16}$/.test(location.hash) ? location.hash.slice(1) : runs[0]?.id;
}

async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(TIMEOUT_MILLIS) }).catch(() => {
    throw new Error('This page has lost its server. Is `knotwork web` still running?');
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function refreshOverview() {
  const overview = await get('overview').catch(error => ({ health: { level: 'UNKNOWN', problems: [error.message] } }));
  const { health, status, millis } = overview;
  if (status) {
    answeredAt = millis;
    lastStatus = status;
    history.add(status, millis);
    runs = inOrder(overview.runs);
    showFigures(status, history);
    showRuns(runs, chosenRun());
    showWorkers(history);
    showStalled(status);
    showHotKeys(status);
    main.hidden = false;
  }
  const stale = !status && !main.hidden;
  if (lastStatus) showCoordinators(lastStatus, stale);
  main.classList.toggle('stale', stale);
  document.body.className = health.level.toLowerCase();
  document.title = health.level === 'HEALTHY' ? 'Knotwork' : `${LEVELS[health.level]} · Knotwork`;
  show('level', LEVELS[health.level]);
  show('updated', answeredAt && `as of ${clock(answeredAt)}`);
  show('problems', health.problems.map(problem => h('li', problem)),
    stale && h('li.quiet', `What follows is out of date: it is the cluster's last answer, from ${clock(answeredAt)}.`));
}

async function refreshFunctions() {
  const id = chosenRun();
  if (!id) showProfile();
  if (!id) return showNoFunctions('Each run gets a table here.');
  const answer = await get(`runs/${id}`).catch(error => error);
  if (id !== chosenRun()) return;
  if (answer instanceof Error) showNoFunctions(answer.message);
  else showFunctions(answer);
  showProfile(answer instanceof Error ? undefined : answer);
}

async function keepUp(refresh) {
  for (;;) {
    if (!document.hidden) await refresh().catch(reportError);
    await new Promise(resolve => setTimeout(resolve, INTERVAL_MILLIS));
  }
}

addEventListener('hashchange', () => {
  showRuns(runs, chosenRun());
  document.getElementById('functions').scrollIntoView({ block: 'nearest' });
  refreshFunctions();
});
await refreshOverview();
keepUp(refreshOverview);
keepUp(refreshFunctions);
