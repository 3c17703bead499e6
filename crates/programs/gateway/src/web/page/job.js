// The page of one job: its deadline, its stages, and its failures.

import { along, card, facts, h, meter } from './dom.js';
import { graph } from './graph.js';
import { stages } from './stages.js';
import { hasFailed, isOpen, outlook } from './alerts.js';
import { workerMap } from './workers.js';
import { bytes, clock, count, dismissCommand, duration, jobName, number, percent, roughly, some } from './format.js';

const MAX_LOSSES = 6;

const back = h('a.back', { href: '#' }, '← All jobs');

/** An alert may outlast the record of its job. */
export function unknownJobPage(cluster, id) {
  const text = 'The cluster has no record of it. It forgets old jobs, and forgets small queries when its leader changes.';
  return [back, card('job', 'No such job', null, h('p', text)), alertAdvice(cluster, id)];
}

function alertAdvice(cluster, id, requestId) {
  const own = cluster.unwritten.filter(alert => alert.job.startsWith(id));
  if (own.length === 0) return false;
  const isKnown = hasFailed(cluster, own[0].job);
  return card('unwritten', isKnown ? 'Not written' : 'Not confirmed', null,
    !isKnown && h('p', requestId
      ? ['It may have been written. Repeat its command with the same request id, ', h('code', requestId), ', which never writes twice.']
      : 'It may have been written, or may yet be. Make sure that its client has ended, and look at the rows before you run it again.'),
    h('p', own.some(alert => alert.is_unsettled) ? 'The alert stays until this very statement is settled. If it never will be, run '
      : `The alert stays until something writes ${own.map(alert => alert.destination).join(' and ')}. If nothing should, run `,
      h('code', dismissCommand(cluster, own[0].job)), '.'));
}

const links = jobs => jobs.map(({ id }) => [' ', h('a', { href: `#job/${id}` }, h('code', id))]);

export function jobPage(cluster, job, report, choices) {
  const hasRun = report?.stages.length > 0;
  // The top of the page is about the whole statement, for which its latest job stands.
  const latest = [...cluster.open, ...cluster.ended].find(other => job.statement && other.statement === job.statement && other.is_last_job);
  const others = [...cluster.open, ...cluster.ended].filter(other => job.statement && other.statement === job.statement && other.id !== job.id);
  const whole = { ...(latest ?? job), id: job.id };
  return [
    back,
    h('section.card.job', headline(whole, cluster),
      // The buttons come before whatever arrives later, so that they do not move under the pointer.
      isOpen(whole) && (!whole.is_in_client || whole.step != null) && cancelling(whole, choices),
      whole.error && h('p.error', whole.error.message), deadlineBar(whole, cluster), hasRun && figures(job, report),
      others.length > 0 && h('small', 'Other jobs of this statement:', links(others))),
    alertAdvice(cluster, job.id, job.request_id),
    hasRun && stages(job, report),
    h('div.columns',
      h('div.column', hasRun && graph(job, report), workerMap(cluster, choices, report), card('sql', 'SQL', null, h('pre', report?.sql || job.sql)),
        report?.plan && card('sql.plan', 'Plan', h('small', 'as EXPLAIN gives it'), h('pre', report.plan))),
      hasRun && h('div.column', losses(report, others), excludedWorkers(report), slowWorkers(report), slowestTasks(report), hotKeys(report), receipt(report))),
  ];
}

function cancelling({ id }, { confirming, cancellations }) {
  const asked = cancellations.get(id);
  if (asked && !asked.error) return h('div.cancel', h('small', 'Cancelling…'));
  const controls = confirming !== id ? h('button', { 'data-choice': 'confirming', value: id }, 'Cancel this job…') : [
    h('button', { 'data-choice': 'confirming', value: '' }, 'Let it run'),
    h('button.bad', { 'data-action': 'cancel', value: id }, 'Cancel it, and lose its work'),
  ];
  return h('div.cancel', controls, asked && h('span.bad', { role: 'alert' }, asked.error));
}

export const owner = ({ user, priority }) => [user, priority !== 'normal' && `${priority} priority`].filter(Boolean).join(', ');

export function stateBadge({ state, error }) {
  const word = error?.kind === 'cancelled' ? 'cancelled' : state;
  return h('span.badge', { class: word }, word);
}

/** A stale page shows no forecast, because one from old figures would mislead. */
const forecast = (job, { isStale, now_ms }) => outlook(isStale ? { ...job, seconds_left: null } : job, now_ms);

export function headline(job, cluster) {
  const { endMs, margin, isLate } = forecast(job, cluster);
  const left = isOpen(job) && job.step ? `of its job ${job.step}, and more work follows`
    : job.is_in_client ? 'in its client, not delivered yet'
    : job.seconds_left != null && !cluster.isStale && `about ${duration(Math.ceil(job.seconds_left))} left`;
  return h('div.headline',
    h('div', h('h3', h('span', jobName(job)), stateBadge(job)), h('small', h('code', job.id), owner(job) && ` · ${owner(job)}`, job.table && ` · saves ${job.table}`, job.output && ` · writes ${job.output}`)),
    h('div.standing',
      h('strong', isOpen(job) ? percent(job.progress) : duration(job.seconds)),
      h('span', left, left && margin && ' · ', margin && h('b', { class: isLate ? 'bad' : endMs ? 'good' : null }, margin))));
}

/** Draws the elapsed time, the estimated remaining time and the deadline on one scale. */
export function deadlineBar(job, cluster) {
  const { now_ms: now } = cluster;
  const { endMs, isLate } = forecast(job, cluster);
  const [start, reached] = isOpen(job) ? [now - 1000 * (job.seconds + cluster.age_s), now] : [job.submitted_ms, endMs];
  const last = Math.max(endMs ?? reached, job.due_ms ?? 0);
  const width = time => along((time - start) / (last - start));
  const onlyProgress = endMs == null && job.due_ms == null;
  const moment = (mark, name, time) => time != null && h('span', h('i', { class: mark }), name, h('b', clock(time, now)));
  return h('div.deadline-bar', { class: isLate ? 'late' : null },
    (isOpen(job) || job.due_ms != null) && h('div.track',
      endMs && h('i.expected', { style: `width: ${width(endMs)}` }),
      h('i.spent', { style: `width: ${onlyProgress ? along(job.progress) : width(reached)}` }),
      job.due_ms != null && h('i.due', { style: `left: ${width(job.due_ms)}` })),
    h('p',
      moment('spent', 'Began', job.submitted_ms),
      isOpen(job) ? moment('expected', 'Should end', endMs) : moment('spent', 'Ended', endMs),
      moment('due', 'Due', job.due_ms)));
}

function figures({ affected_rows: affected, step }, { state, job_state: jobState, input, output, shuffle, stages }) {
  const spilled = stages.reduce((sum, stage) => sum + stage.spilled_bytes, 0);
  return facts('figures', [
    ['Read', `${roughly(input.rows)} rows`, `${jobState === 'succeeded' ? '' : 'of '}${bytes(input.bytes)}`],
    ['Shuffled', bytes(shuffle.bytes), `over ${count(shuffle.connections, 'connection')}`],
    ['Spilled', bytes(spilled), 'to the workers’ disks'],
    state === 'succeeded' && affected != null ? ['Affected', count(affected, 'row'), 'by the whole statement']
      : state === 'succeeded' ? [step ? 'Passed on' : 'Result', `${roughly(output.rows)} ${output.rows === 1 ? 'row' : 'rows'}`, `${bytes(output.bytes)}, ${count(output.copies, 'copy', 'copies')}`]
      : jobState === 'succeeded' && state !== 'failed' && !step ? ['Result', '–', 'computed, but not confirmed as delivered']
      : ['Result', '–', state === 'failed' ? 'nothing was published' : state === 'unknown' ? 'not confirmed' : 'appears whole, at the end'],
  ]);
}

function losses({ redone, input, stages, job_state: state, taken_over_at_s: takenOver }, others) {
  const { lost_workers: lost, lost_at_s: times, silent_workers: silent = [], tasks, speculative_attempts: backups, input_bytes: again } = redone;
  const hit = others.filter(other => other.lost_workers || other.redone_tasks);
  const elsewhere = hit.length > 0 && h('p', h('b', 'Other jobs of this statement lost workers or redid tasks:'), links(hit));
  if (!lost.length && !tasks && !backups) {
    return card('losses', 'Lost and redone', null, elsewhere || h('small', 'This job lost nothing, and ran no task twice.'));
  }
  const lostElsewhere = others.reduce((sum, other) => sum + other.lost_workers, 0);
  const unplaced = tasks - stages.reduce((sum, stage) => sum + stage.redone, 0);
  const moments = new Map();
  for (const id of lost) {
    const when = id in times ? `after ${duration(Math.round(times[id]))}` : 'at the end';
    moments.set(when, [...(moments.get(when) ?? []), id]);
  }
  return card('losses', 'Lost and redone', null,
    facts('figures', [
      ['Workers lost', number(lost.length + lostElsewhere), lostElsewhere > 0 ? 'in all jobs of this statement' : lost.length > 0 && 'died, restarted or fell silent'],
      ['Tasks redone', number(tasks), backups > 0 && `and ${count(backups, 'backup attempt')}`],
      ['Read again', bytes(again), `${+((100 * again) / (input.bytes || 1)).toFixed(1)}% of the input`],
    ]),
    h('ul', [...moments].slice(0, MAX_LOSSES).map(([when, ids]) => h('li', h('small', when), h('code', some(ids.sort((a, b) => a.slice(1) - b.slice(1)), 12)))),
      moments.size > MAX_LOSSES && h('li', h('small', 'and more later'))),
    silent.length > 0 && h('p', h('small', 'Briefly silent: '), h('code', some(silent, 12))),
    elsewhere,
    unplaced > 0 && h('p', h('small', `The stages lack ${number(unplaced)} of the redone tasks, which were lost with a leader or counted by one.`)),
    takenOver != null && state !== 'succeeded'
      && h('p', h('small', 'Work that was lost together with a leader is not counted until the job has succeeded.')));
}

const unlisted = workers => workers > 0 && h('li', h('small', `and ${count(workers, 'more worker')}`));

function excludedWorkers({ excluded_workers: excluded, unlisted_excluded_workers: more }) {
  const row = ({ id, reason, are_runs_recomputed: isRedone, at_s: time }) =>
    h('li', h('small', `after ${duration(Math.round(time))}`), h('span', h('b', id), ` got no more tasks${isRedone ? ', and its work was redone' : ''}: ${reason}.`));
  return excluded.length > 0 && card('losses', 'Excluded workers', h('small', 'alive, but not used'), h('ul', excluded.map(row), unlisted(more)));
}

function slowWorkers({ slow_workers: slow, unlisted_slow_workers: more }) {
  const row = ({ id, resource, relative_rate: rate, at_s: time }) =>
    h('li', h('small', `after ${duration(Math.round(time))}`), h('code', `${id}: ${resource} at ${percent(rate)} of the others’ rate`));
  return slow.length > 0 && card('losses', 'Slow workers', null, h('ul', slow.map(row), unlisted(more)));
}

function slowestTasks({ stages }) {
  const timed = stages.filter(stage => stage.slowest_tasks.length > 0);
  const task = ({ input, worker, seconds }) => h('li', h('small', duration(seconds)), h('code', `${input} on ${worker}`));
  return timed.length > 0 && card('losses.tasks', 'Slowest tasks', h('small', 'of those that have ended'), timed.flatMap(stage => [
    h('p', h('b', stage.name), ' ', h('small', `mean ${duration(stage.mean_task_s)}`)),
    h('ul', stage.slowest_tasks.map(task)),
  ]));
}

function hotKeys({ hot_keys: keys }) {
  const aside = keys.length > 0 && h('small', keys.every(key => key.exact) ? 'counted exactly' : 'estimated from a sample');
  const row = ({ key, rows, share }) =>
    h('li', h('code', { title: key }, key), h('small', `${roughly(rows)} rows`), h('b', `${+(100 * share).toFixed(1)}%`), meter(share));
  return card('keys', 'Hottest keys', aside, keys.length ? h('ul', keys.map(row)) : h('small', 'None is known. The keys of joins and windows are not counted.'));
}

function receipt({ coverage }) {
  return coverage && card('receipt', 'Checked before it was committed', null, h('ul',
    coverage.exchanges.map(({ name, ranges, pieces }) => h('li', `${name}: ${count(ranges, 'range')} × ${count(pieces, 'piece')}, each once`)),
    h('li', `${count(coverage.kept_rows, 'row')} kept, ${number(coverage.routed_rows)} sent to groups, ${number(coverage.grouped_rows)} counted`)));
}
