// Draws a job's graph: a box for each stage, below the stages that it reads.

import { card, h, meter } from './dom.js';
import { bytes, duration, roughly } from './format.js';
import { phase } from './stages.js';

/** The size of a box, and the distance from one box to the next, in pixels. */
const BOX = { width: 200, height: 96 };
const STEP = { x: 216, y: 124 };
/** A stage is marked as skewed if its slowest task took this many times the mean, and this much longer. */
const SKEW = { ratio: 3, seconds: 1 };

export function graph(job, report) {
  const places = layOut(report.stages);
  const width = Math.max(...places.map(({ x }) => x)) + BOX.width;
  const height = Math.max(...places.map(({ y }) => y)) + BOX.height;
  const edges = report.stages.flatMap((stage, at) => stage.inputs.map(input => edge(places[input], places[at])));
  return card('graph', 'Graph', h('small', 'Skew is the slowest task’s time over the mean'),
    h('div.scroll', h('div.canvas', { style: `width: ${width}px; height: ${height}px` },
      h('svg', { width, height }, edges),
      report.stages.map((stage, at) => box(stage, places[at], job, report)))));
}

/** Puts each stage just above its first reader, in the nearest free column. A stage comes after its inputs. */
function layOut(stages) {
  const cells = [];
  for (let at = stages.length - 1; at >= 0; at--) {
    const readers = cells.filter((_, other) => stages[other].inputs.includes(at));
    const level = Math.max(-1, ...readers.map(reader => reader.level)) + 1;
    let column = readers.find(reader => reader.level === level - 1)?.column ?? 0;
    while (cells.some(cell => cell.level === level && cell.column === column)) column++;
    cells[at] = { level, column };
  }
  const top = Math.max(...cells.map(({ level }) => level));
  return cells.map(({ level, column }) => ({ x: column * STEP.x, y: (top - level) * STEP.y }));
}

function edge(from, to) {
  const [x1, x2] = [from.x + BOX.width / 2, to.x + BOX.width / 2];
  const y1 = from.y + BOX.height;
  const middle = (y1 + to.y) / 2;
  return h('path', { d: `M${x1} ${y1}C${x1} ${middle} ${x2} ${middle} ${x2} ${to.y}` });
}

function box(stage, { x, y }, job, { seconds, stages, timed_from_s: from }) {
  const end = stage.running ? seconds - from : stage.ended_s;
  const slowest = stage.slowest_tasks[0]?.seconds;
  const ratio = slowest / stage.mean_task_s;
  const isSkewed = ratio >= SKEW.ratio && slowest - stage.mean_task_s >= SKEW.seconds;
  // Some stages of an aggregation do not count their rows.
  const inputBytes = stage.inputs.reduce((sum, input) => sum + stages[input].run_bytes, 0);
  const read = stage.rows || !inputBytes ? `${roughly(stage.rows)} rows` : bytes(inputBytes);
  const style = `left: ${x}px; top: ${y}px; width: ${BOX.width}px; height: ${BOX.height}px`;
  return h('div.node', { style, class: job.state === 'running' ? phase(stage) : null },
    h('b', { title: stage.name }, stage.name),
    meter(stage.done / stage.tasks),
    h('small', `${read} in · ${duration(Math.max(0, end - stage.started_s))}`),
    h('small', `${bytes(stage.spilled_bytes)} spilled · `, h('span', { class: isSkewed ? 'bad' : null }, `skew ${ratio ? ratio.toFixed(1) : '–'}`)));
}
