// Draws the map of workers. Each worker is a square in a fixed place, coloured by the selected metric.

import { along, card, facts, h, meter, tabs } from './dom.js';
import { bytes, count, duration, number, percent } from './format.js';

const HEALTHS = ['up', 'joining', 'draining', 'excluded', 'slow', 'silent', 'down'];
/** With up to this many workers, a square is large enough for its worker's name. */
const MAX_NAMED = 40;

const isMeasured = worker => worker.rss_bytes > 0;
const diskUsed = worker => 1 - worker.free_disk_bytes / (worker.disk_bytes || 1);
export const isShortOfDisk = worker => isMeasured(worker) && diskUsed(worker) > 0.9;

/** Each metric gives a worker's value from 0 to 1, and may say when to show a warning. */
const SCALES = {
  Memory: { share: it => it.rss_bytes / it.memory_bytes, alarming: it => it.rss_bytes > 0.95 * it.memory_bytes, of: 'of its cap' },
  Disk: { share: diskUsed, alarming: isShortOfDisk, of: 'full' },
  Tasks: { share: it => Math.min(1, it.attempts / it.slots), of: 'of its slots' },
};

/** With a job's report, it can also show how evenly that job's data was spread. */
export function workerMap(cluster, choices, report) {
  const scales = { Health: null, ...SCALES, ...traffic(report, 'Received', 'received_bytes'), ...traffic(report, 'Spilled', 'spilled_bytes') };
  const name = choices.map in scales ? choices.map : 'Health';
  const scale = scales[name];
  const workers = cluster.workers.map(worker => ({ ...worker, health: health(worker) }));
  const shown = workers.find(worker => worker.id === choices.worker) ?? mostNotable(workers, scale, cluster);
  const size = workers.length <= MAX_NAMED ? 'named' : workers.length <= 240 ? 'some' : 'many';
  const square = worker => {
    const share = scale && isMeasured(worker) && worker.health !== 'down' ? scale.share(worker) : null;
    const marks = [worker.health, share != null && 'scaled', share > 0.55 && 'deep', share != null && scale.alarming?.(worker) && 'alarming',
      worker.id === cluster.leader && !cluster.isStale && 'leader', worker === shown && 'shown'];
    return h('button.worker', {
      class: marks.filter(Boolean).join(' '),
      style: share == null ? null : `--share: ${along(share)}`,
      'data-choice': 'worker',
      value: worker.id,
      'aria-label': `${worker.id}, ${worker.health}`,
      tabindex: worker === shown ? 0 : -1,
    }, size === 'named' && [h('b', worker.id), h('span', share == null ? worker.health : percent(share))]);
  };
  return card('workers', count(workers.length, 'worker'), tabs('map', Object.keys(scales), name),
    h('div.map', { class: size }, workers.map(square)),
    scale ? spread(workers, scale) : tally(workers, cluster),
    shown && details(shown, cluster));
}

/** With no leader, all that is known of a worker is whether it answers the gateway. */
const health = worker => (worker.answers == null ? worker.health : worker.answers ? 'up' : 'down');

function traffic(report, name, field) {
  const all = new Map(report?.workers.map(worker => [worker.id, worker[field]]));
  const most = Math.max(0, ...all.values());
  return most ? { [name]: { share: it => (all.get(it.id) ?? 0) / most, of: `of ${bytes(most)}` } } : {};
}

function mostNotable(workers, scale, cluster) {
  if (scale) return workers.filter(isMeasured).sort((a, b) => scale.share(b) - scale.share(a))[0];
  return ['down', 'excluded', 'slow'].map(state => workers.find(worker => worker.health === state)).find(Boolean)
    ?? workers.find(worker => worker.id === cluster.leader);
}

function tally(workers, { isStale }) {
  const entry = state => {
    const many = workers.filter(worker => worker.health === state).length;
    return many > 0 && h('span', h('i.worker', { class: state }), `${number(many)} ${state}`);
  };
  return h('p.legend', HEALTHS.map(entry), workers.length > MAX_NAMED && !isStale && h('span', h('i.worker.up.leader'), 'leader'));
}

function spread(workers, scale) {
  const shares = workers.filter(isMeasured).map(scale.share).sort((a, b) => a - b);
  return shares.length > 0 && h('p.legend',
    h('span', '0', h('i.ramp'), `100% ${scale.of}`),
    h('span', `median ${percent(shares[shares.length >> 1])}, most ${percent(shares.at(-1))}`));
}

export function exclusion({ id, excluded: { job, reason, ended_s_ago: ago } }) {
  return `${id} is alive, but job ${job.slice(0, 8)} ${ago ? `did without it until ${duration(ago)} ago` : 'does without it'}: ${reason}.`;
}

function details(worker, cluster) {
  const state = worker.health === 'down' && worker.down_for_s != null ? `down for ${duration(worker.down_for_s)}`
    : worker.health === 'slow' ? `slow ${worker.slow.resource}, ${percent(worker.slow.relative_rate)} of the others’ rate`
    : worker.id === cluster.leader && !cluster.isStale ? `leader, term ${cluster.term}` : worker.health;
  return h('div.details',
    h('p', h('b', worker.id), h('span.badge', { class: worker.health }, state), h('code', worker.address), h('small', `${worker.role}, ${worker.failure_domain}`)),
    worker.excluded && h('p.reason', exclusion(worker)),
    isMeasured(worker) && worker.health !== 'down' ? facts('gauges', [
      ['Memory', [meter(SCALES.Memory.share(worker)), `${bytes(worker.rss_bytes)} of ${bytes(worker.memory_bytes)}`], `peak ${bytes(worker.peak_rss_bytes)}`],
      ['Disk', [meter(diskUsed(worker)), `${bytes(worker.free_disk_bytes)} free`], `of ${bytes(worker.disk_bytes)}`],
      ['Tasks', [meter(SCALES.Tasks.share(worker)), `${Math.min(worker.attempts, worker.slots)} running`], `in ${count(worker.slots, 'slot')}`],
    ]) : worker.health === 'down' && worker.role !== 'elastic' && facts('advice', [
      ['If it can come back', 'Start it again', 'It catches up by itself, even from an empty disk.'],
      !cluster.isStale && ['If it is gone for good', h('code', `tidewater cluster remove ${worker.id}`), 'It then no longer counts against the majority.'],
    ]));
}
