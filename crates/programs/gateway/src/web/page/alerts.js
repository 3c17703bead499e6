// The alerts at the top of the page, most severe first. They should be enough for whoever is on call.

import { h } from './dom.js';
import { exclusion, isShortOfDisk } from './workers.js';
import { clock, count, dismissCommand, duration, jobName, number, percent, some } from './format.js';

/** A missed deadline, or a failure that has no destination, stays at the top of the page for this long, or until it is dismissed. */
const ALERT_LASTS_MS = 12 * 3600e3;
/** A job may take this long to show progress. */
const MIN_STALL_S = 10;
const MAX_SHOWN = 5;

export const isOpen = job => job.state === 'queued' || job.state === 'running';

const done = ({ progress, step }) => `${percent(progress)} done${step ? ` with its job ${step}` : ''}`;

/** Returns a job's actual or expected end, and compares it with the deadline. */
export function outlook(job, nowMs) {
  const expected = job.seconds_left == null ? null : nowMs + 1000 * job.seconds_left;
  // If the job is only a step of its statement, the statement ends at some time after it.
  const endMs = !isOpen(job) ? job.submitted_ms + 1000 * job.seconds : job.step ? null : expected;
  const spare = job.due_ms == null ? null : (job.due_ms - (endMs ?? expected ?? nowMs)) / 1000;
  const isLate = spare != null && spare < 0;
  const margin = spare == null || ['failed', 'unknown'].includes(job.state) ? null
    : isLate ? `late by ${endMs ? '' : 'at least '}${duration(-spare)}`
    : endMs ? `${duration(spare)} to spare` : `due in ${duration((job.due_ms - nowMs) / 1000)}, with no estimate of its end`;
  return { endMs, isLate, margin };
}

/** Returns at least one alert, each as `{level, title, detail, href}`. */
export function alerts(cluster) {
  if (cluster.isStale) return [outage(cluster)];
  const all = [...lateJobs(cluster), ...unwritten(cluster), ...failedJobs(cluster), ...missedDeadlines(cluster), ...tables(cluster), ...workers(cluster),
    ...stalledJobs(cluster)];
  const worstFirst = ['bad', 'warn'].flatMap(level => all.filter(alert => alert.level === level));
  return worstFirst.length ? worstFirst : [allClear(cluster)];
}

export function banner(all, choices) {
  const line = ({ level, title, detail, href }, tag) =>
    h('a', { class: level, href }, h(tag, title), ' ', h('span', detail));
  const isCut = all.length > MAX_SHOWN && !choices.allAlerts;
  const [first, ...rest] = isCut ? all.slice(0, MAX_SHOWN) : all;
  return h('section.card.banner', { class: first.level },
    line(first, 'h1'),
    rest.map(alert => line(alert, 'b')),
    isCut && h('button.plain', { 'data-choice': 'allAlerts', value: 'yes' }, `and ${all.length - MAX_SHOWN} more`));
}

function outage({ workers, error, age_s, now_ms, gatewayIsSilent }) {
  const asOf = age_s == null ? '' : ` The figures below are from ${clock(now_ms - 1000 * age_s, now_ms)}, ${duration(Math.round(age_s))} ago.`;
  const bad = (title, detail) => ({ level: 'bad', title, detail: detail + asOf });
  if (gatewayIsSilent) return bad('The gateway does not answer', 'Jobs do not need it, so the cluster may be well.');
  const members = workers.filter(isMember);
  const [answering, needed] = [members.filter(worker => worker.answers).length, Math.floor(members.length / 2) + 1];
  const noun = members.length < workers.length ? 'member' : 'worker';
  if (workers[0]?.answers == null) return bad('No leader answers', error ? `The gateway says: ${error}.` : 'The gateway is looking for one.');
  if (answering === 0) return bad(`No ${noun} answers`, 'The cluster is down, or the gateway is cut off from it.');
  const tally = `${number(answering)} of ${count(members.length, noun)} ${answering === 1 ? 'answers' : 'answer'}`;
  if (answering >= needed) {
    return bad('The cluster has no leader', `${tally}, but they have not elected one. They may be cut off from each other, or waiting for more workers after a restart.`);
  }
  return bad('The cluster has no majority', `${tally}, and it needs ${number(needed)}. No job can start or finish until more are back.`);
}

function lateJobs({ open, now_ms }) {
  return open.filter(job => outlook(job, now_ms).isLate).map(job => ({
    level: 'bad',
    title: `${jobName(job)} ${job.due_ms < now_ms ? 'has missed' : 'is set to miss'} its deadline`,
    detail: `It is ${done(job)} and due at ${clock(job.due_ms, now_ms)}: ${outlook(job, now_ms).margin}.`,
    href: `#job/${job.id}`,
  }));
}

/**
 * The jobs that would be late at their pace so far, and have no estimate that says so. An estimate leaves out the time that
 * a job has waited, so it is trusted only in the first half of the job's time.
 */
function stalledJobs({ open, now_ms }) {
  const isAtRisk = job => {
    const leftS = (job.due_ms - now_ms) / 1000;
    const hasNoEstimate = job.state === 'running' && job.seconds_left == null && job.seconds > MIN_STALL_S;
    return job.due_ms && !outlook(job, now_ms).isLate && (hasNoEstimate || job.seconds >= leftS)
      && (job.seconds * (1 - job.progress)) / Math.max(job.progress, 0.01) > leftS;
  };
  return open.filter(isAtRisk).map(job => ({
    level: 'warn',
    title: `${jobName(job)} may miss its deadline`,
    detail: `It is ${done(job)} after ${duration(job.seconds)}, and ${outlook(job, now_ms).margin}.`,
    href: `#job/${job.id}`,
  }));
}

/** Whether the statement of an alert is known to have written nothing. Its outcome may be unknown, or forgotten. */
export const hasFailed = ({ ended }, id) => ended.some(job => job.id === id && job.state === 'failed');

/** The cluster keeps these until their own requests are settled, and their destinations have been written. */
function unwritten(cluster) {
  return cluster.unwritten.map(({ destination, job, at_ms, cause }) => ({
    level: 'bad',
    title: `Writing ${destination} ${hasFailed(cluster, job) ? 'failed' : 'was not confirmed'} at ${clock(at_ms, cluster.now_ms)}`,
    detail: cause,
    href: `#job/${job}`,
  }));
}

const isCurrent = (job, { now_ms, dismissed }) => now_ms - outlook(job, now_ms).endMs < ALERT_LASTS_MS && !dismissed.includes(job.statement ?? job.id);

/** The failures that the cluster keeps no alert for. Cancelled jobs and mistakes in ad hoc queries raise none. */
function failedJobs(cluster) {
  const { ended, now_ms } = cluster;
  const purpose = job => job.table ?? job.output ?? job.sql;
  const isMadeGood = (job, index) => ended.slice(0, index).some(later => later.state === 'succeeded' && purpose(later) === purpose(job));
  const matters = (job, index) => job.error && job.error.kind !== 'cancelled'
    && !(job.statement && (job.table || job.output))
    && (job.table || job.due_ms || job.request_id || ['faults', 'internal'].includes(job.error.kind))
    && isCurrent(job, cluster) && !isMadeGood(job, index);
  return ended.filter(matters).map(job => ({
    level: 'bad',
    title: `${jobName(job)} ${job.state === 'unknown' ? 'ended with an unknown outcome' : 'failed'} at ${clock(outlook(job, now_ms).endMs, now_ms)}`,
    detail: job.error.message,
    href: `#job/${job.id}`,
  }));
}

function missedDeadlines(cluster) {
  const { ended, now_ms } = cluster;
  const wasLate = job => job.state === 'succeeded' && outlook(job, now_ms).isLate && isCurrent(job, cluster);
  return ended.filter(wasLate).map(job => ({
    level: 'warn',
    title: `${jobName(job)} missed its deadline`,
    detail: `It was due at ${clock(job.due_ms, now_ms)}, and was ${outlook(job, now_ms).margin}. To end this alert, run: ${dismissCommand(cluster, job.id)}`,
    href: `#job/${job.id}`,
  }));
}

function tables({ tables, workers }) {
  const having = copies => some(tables.filter(table => table.copies === copies).map(table => table.name));
  return [
    having(0) && { level: 'bad', title: `Part of ${having(0)} has no live copy`, detail: 'It cannot be read until a worker that holds it is back.' },
    having(1) && workers.length > 1
      && { level: 'warn', title: `Part of ${having(1)} has only one live copy`, detail: 'Another is made as soon as a worker can take it.' },
  ].filter(Boolean);
}

// Elastic workers are expected to come and go, and have no part in the majority.
function isMember(worker) {
  return worker.role !== 'elastic';
}

function workers({ workers, open }) {
  const group = (test, state, detail) => {
    const ids = workers.filter(test).map(worker => worker.id);
    const title = `${count(ids.length, 'worker')} ${ids.length === 1 ? 'is' : 'are'} ${state}`;
    return ids.length ? [{ level: 'warn', title, detail: `${some(ids)}. ${detail}`, href: `#worker/${ids[0]}` }] : [];
  };
  const members = workers.filter(isMember);
  const spare = members.filter(worker => worker.health !== 'down').length - Math.floor(members.length / 2) - 1;
  const redone = open.some(job => job.lost_workers) ? 'The others are redoing the lost work. ' : '';
  const margin = spare > 0 ? `The majority can spare ${number(spare)} more.` : 'One more, and there is no majority.';
  const excluded = workers.find(worker => worker.excluded);
  return [
    ...group(worker => isMember(worker) && worker.health === 'down', 'down', redone + margin),
    ...group(worker => worker.health === 'silent', 'silent', 'Jobs have begun to do without them.'),
    ...group(worker => worker.excluded, 'excluded', excluded && exclusion(excluded)),
    ...['processor', 'disk', 'link'].flatMap(resource => group(worker => worker.slow?.resource === resource,
      `held back by a slow ${resource}`, 'Slow workers get no tasks until they recover.')),
    ...group(isShortOfDisk, 'short of disk', 'Less than a tenth is free.'),
  ];
}

function allClear({ workers, open, now_ms }) {
  const up = workers.filter(worker => worker.health === 'up').length;
  const unestimated = open.find(job => job.due_ms && outlook(job, now_ms).endMs == null);
  const due = unestimated ?? open.find(job => job.due_ms);
  const jobs = due ? `${jobName(due)} is ${done(due)}, ${outlook(due, now_ms).margin}.`
    : open.length ? `${count(open.length, 'job')} under way.` : 'No job is running.';
  const title = unestimated ? `It is not known whether ${jobName(due)} will meet its deadline` : 'All is well';
  return { level: unestimated?.seconds > MIN_STALL_S ? 'warn' : 'good', title, detail: `${number(up)} of ${count(workers.length, 'worker')} up. ${jobs}` };
}
