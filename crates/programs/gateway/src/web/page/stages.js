// Draws a job's stages, one in each row, with a diagram of the exchanges beside a timeline.
//
// The tree is simplified. A row has at most a dozen dots, but they are joined by the rule that joins the real
// tasks: a task reads one part of the hash space, from one batch of the tasks above. So a direct shuffle, a
// grid and a tree can be told apart.

import { along, card, h } from './dom.js';
import { bytes, count, duration, number } from './format.js';

const MAX_DOTS = 12;

const isMerge = stage => stage.fan_in != null;
const isDone = stage => stage.done >= stage.tasks && !stage.running;
export const phase = stage => (stage.running ? 'running' : isDone(stage) ? 'done' : 'waiting');

export function stages(job, report) {
  // A job that has failed keeps the counts of its last moment.
  const all = report.stages.map(stage => (job.state === 'running' ? stage : { ...stage, running: 0, cut: stage.running > 0 }));
  const names = () => h('div.names', all.map(stage => h('div', { class: phase(stage) },
    h('b', stage.name),
    h('small', isDone(stage) ? count(stage.tasks, 'task') : `${number(stage.done)} of ${number(stage.tasks)}`))));
  return card('stages', 'Stages', h('small', exchanges(all).join(' · ')),
    h('div.picture', { style: `--rows: ${all.length}` }, names(), tree(all), names(), timeline(all, job, report)));
}

function exchanges(all) {
  return all.flatMap((stage, at) => {
    if (!stage.inputs.length || isMerge(stage)) return [];
    const merges = all.filter(other => isMerge(other) && other.name.startsWith(`${stage.name} `));
    const shape = !merges.length ? 'direct' : `a ${merges[0].parts > 1 ? 'grid' : 'tree'} of ${merges.length + 1} levels, fan-in ${merges[0].fan_in},`;
    return `${stage.name}: ${shape} to ${count(stage.parts, 'range')}`;
  });
}

/** Chooses how many batches and parts to draw for each stage, and for the row that it reads. */
function model(all) {
  let above = null;
  return all.map((stage, at) => {
    const dots = Math.max(1, Math.min(stage.tasks, MAX_DOTS));
    let row = { batches: 1, parts: dots };
    if (above && isMerge(stage)) {
      const growth = isMerge(all[at + 1]) || isMerge(all[at - 1]) ? 2 : 3;
      const parts = Math.min(stage.parts, above.parts * growth, dots);
      row = { parts, batches: Math.max(1, Math.min(Math.floor(dots / parts), Math.ceil(above.batches / 2))) };
    }
    const reads = above;
    // The next exchange uses a new hash, so each task that feeds it holds some of every range.
    above = isMerge(stage) ? row : { batches: dots, parts: 1 };
    return { ...row, reads };
  });
}

function dotsOf({ batches, parts }) {
  const dots = batches * parts;
  const gap = Math.min(100 / dots, 14);
  return Array.from({ length: dots }, (_, at) => ({ batch: Math.floor(at / parts), part: at % parts, x: 50 + gap * (at - (dots - 1) / 2) }));
}

function tree(all) {
  const rows = model(all);
  const links = rows.map((row, at) => {
    if (!row.reads || !all[at].inputs.includes(at - 1)) return null;
    const feeds = (from, to) => from.part === Math.floor((to.part * row.reads.parts) / row.parts)
      && to.batch === Math.floor((from.batch * row.batches) / row.reads.batches);
    const curves = dotsOf(row).flatMap(to => dotsOf(row.reads).filter(from => feeds(from, to))
      .map(from => `M${from.x} ${at - 0.5}C${from.x} ${at} ${to.x} ${at} ${to.x} ${at + 0.5}`));
    return h('path', { d: curves.join(''), class: `${phase(all[at])} ${curves.length > 60 ? 'dense' : ''}` });
  });
  const dots = rows.map((row, at) => dotsOf(row).map(({ x }, index, { length }) => {
    const { done, running, tasks } = all[at];
    const filled = Math.min(Math.floor((length * done) / tasks), running ? length - 1 : length);
    const state = index < filled ? 'done' : index < filled + Math.ceil((length * running) / tasks) ? 'running' : null;
    return h('i', { class: state, style: `left: ${x}%; top: ${along((at + 0.5) / rows.length)}` });
  }));
  return h('div.tree', { role: 'img', 'aria-label': exchanges(all).join('; ') },
    h('svg', { viewBox: `0 0 100 ${rows.length}`, preserveAspectRatio: 'none' }, links), dots);
}

function timeline(all, job, { seconds, timed_from_s: from, taken_over_at_s: takenOver, redone }) {
  const whole = Math.max(seconds + Math.min(job.seconds_left ?? 0, 3 * seconds), 0.001);
  const span = (start, end) => `left: ${along(start / whole)}; width: ${along((end - start) / whole)}`;
  const at = time => `left: ${along(time / whole)}`;
  const lane = stage => {
    if (!stage.done && !stage.running && !stage.cut) return h('div.lane');
    const [start, end] = [from + stage.started_s, stage.running || stage.cut ? seconds : from + stage.ended_s];
    const figures = [
      duration(Math.max(0, end - start)),
      stage.received_bytes > 0 && h('span.wide', ` · ${bytes(stage.received_bytes)} in`),
      stage.spilled_bytes > 0 && ` · ${bytes(stage.spilled_bytes)} spilled`,
      stage.redone > 0 && h('b', ` · ${number(stage.redone)} redone`),
    ];
    return h('div.lane',
      h('i', { class: phase(stage), style: span(start, end) }),
      h('div.caption', h('span', { style: `flex-basis: ${along(start / whole)}` }),
        h('small', figures)));
  };
  const losses = Object.values(redone.lost_at_s).sort((a, b) => a - b)
    .filter((time, index, times) => index === 0 || time - times[index - 1] > whole / 100);
  return h('div.timeline',
    ticks(whole).map(time => h('span.tick', { style: at(time) }, h('small', time ? duration(time) : 0))),
    from > whole / 50 && h('span.unseen', { style: span(0, from) }, h('small', 'queued')),
    takenOver != null && h('span.unseen', { style: span(from, takenOver) }, h('small', 'under an earlier leader')),
    losses.map((time, index) => h('span.loss', { style: at(time), class: time > whole / 2 ? 'late' : null },
      index === 0 && h('small', `${count(redone.lost_workers.length, 'worker')} lost`))),
    job.state === 'running' && h('span.now', { style: at(seconds) }),
    all.map(lane));
}

function ticks(whole) {
  const steps = [0.01, 0.05, 0.1, 0.25, 0.5, 1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600];
  const step = steps.find(step => whole / step <= 5) ?? whole / 4;
  return Array.from({ length: Math.ceil((0.94 * whole) / step) }, (_, at) => at * step);
}
