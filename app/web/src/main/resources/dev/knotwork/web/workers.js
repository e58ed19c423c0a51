// The heat map: a cell for each worker, and a band for each hub.

import { clipped, h, show } from './dom.js';
import { busyShare } from './history.js';
import { bytes, clock, count, counted, percent, roughly } from './units.js';

/** Up to this many workers, there is room for a name and a figure in each cell. */
const LABELLED = 40;

/** In a busy cluster nearly every worker is near the top, so that is where the steps are finest. */
const STEPS = [0, 0.25, 0.5, 0.75, 0.9];

const MEASURES = {
  'Load': { of: worker => worker.load, text: percent, top: 1 },
  'Calls a second': { of: worker => worker.rate, text: roughly },
  'Calls under way': { of: worker => worker.liveCalls, text: roughly },
  'Heap': { of: worker => worker.heapBytes, text: bytes },
};

const byName = new Intl.Collator('en', { numeric: true }).compare;
const find = document.getElementById('find');
const choice = document.getElementById('measure');
let history;
let pointed;

show('measure', Object.keys(MEASURES).map(name => h('option', name)));
find.addEventListener('input', () => showWorkers(history));
choice.addEventListener('change', () => showWorkers(history));
document.getElementById('workers').addEventListener('pointerover', event => {
  pointed = event.target.closest('[data-name]')?.dataset.name ?? pointed;
  showPointed();
});
document.getElementById('workers').addEventListener('pointerleave', () => {
  pointed = undefined;
  showPointed();
});

export function showWorkers(latest) {
  history = latest;
  const { workers } = history;
  const gone = history.lost.map(worker => ({ ...worker, gone: true }));
  const measure = MEASURES[choice.value];
  const top = measure.top ?? Math.max(1, ...workers.map(measure.of));
  const step = worker => (worker.gone ? 'gone' : `step${STEPS.findLastIndex(from => measure.of(worker) >= from * top)}`);
  const labelled = workers.length + gone.length <= LABELLED;
  const cell = worker => h(`div.cell.${step(worker)}${isSought(worker) ? '' : '.faded'}`, { 'data-name': worker.name },
    labelled && [clipped('span', worker.name), h('b', worker.gone ? 'lost' : measure.text(measure.of(worker)))]);
  const hubs = Map.groupBy([...workers, ...gone].sort((a, b) => byName(a.name, b.name)), worker => worker.hub);
  const key = (kind, text, n) => h('span', h(`i.${kind}`), text, h('span.quiet', ` (${count(n)})`));
  show('workers',
    [...hubs.keys()].sort(byName).map(hub => band(hub, hubs.get(hub), cell, labelled)),
    hubs.size > 0 && h('div.legend',
      STEPS.map((from, i) => key(`step${i}`, `${measure.text(from * top)} to ${measure.text((STEPS[i + 1] ?? 1) * top)}`,
        workers.filter(worker => step(worker) === `step${i}`).length)),
      gone.length > 0 && key('gone', 'lost', gone.length)));
  showPointed();
}

function band(hub, workers, cell, labelled) {
  const present = workers.filter(worker => !worker.gone);
  return h('div.band',
    h('div', clipped('div', hub), h('small.quiet', `${counted(present.length, 'worker')} · ${percent(busyShare(present))}`)),
    h(labelled ? 'div.cells.labelled' : 'div.cells', workers.map(cell)));
}

function isSought(worker) {
  return worker.name.toLowerCase().includes(find.value.trim().toLowerCase());
}

/** Describes the worker under the pointer, or else the least busy of those that match the search. */
function showPointed() {
  const { workers } = history;
  const lost = history.lost.find(worker => worker.name === pointed);
  const chosen = workers.find(worker => worker.name === pointed);
  const matches = workers.filter(isSought);
  const worker = chosen ?? matches.sort((a, b) => a.load - b.load)[0];
  if (lost) {
    show('pointed', h('b', lost.name), ` was last seen at ${clock(lost.millis)}.`);
  } else if (worker) {
    show('pointed', !chosen && matches.length > 1 && 'Least busy: ', h('b', worker.name), ' · ', [
      `${percent(worker.load)} of ${counted(worker.slots, 'slot')}`,
      history.points.length > 0 && `${count(worker.rate)} calls a second`,
      `${count(worker.liveCalls)} under way`,
      `${count(worker.executions)} in all`,
      `${bytes(worker.heapBytes)} of heap`,
    ].filter(Boolean).join(' · '));
  } else {
    show('pointed', workers.length ? 'No worker has that in its name.' : 'No worker is connected.');
  }
}
