// Polls the gateway once a second, and renders the page that the URL names.
//
// Rendering never waits for a response. Stale data must look stale, so its age is recomputed every second,
// whatever has happened to the requests.

import { actions, refreshColumns, refreshSearch } from './actions.js';
import { h, patch } from './dom.js';
import { jobPage, unknownJobPage } from './job.js';
import { overview } from './overview.js';
import { alerts, banner, isOpen } from './alerts.js';
import { clock, duration } from './format.js';

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 8000;

/** The last response, and the time at which it arrived. */
let lastResponse = null;
/** The job report that was fetched last. */
let report = null;
let isPolling = false;
let isSigningOut = false;
/** The start of the current run of unanswered polls. */
let pollingSince = null;
/** The user's selections, keyed by each button's `data-choice`, and the answers to their actions. */
const choices = { cancellations: new Map(), columns: new Map() };
/** Whether the URL names a worker that has not been scrolled to yet. */
let mustShowWorker = true;

const jobId = () => location.hash.match(/^#job\/(\w+)$/)?.[1];
const workerId = () => location.hash.match(/^#worker\/(\w+)$/)?.[1];

/** The start of an id is enough, if only one job has it. */
function findJob({ open, ended }) {
  const matches = jobId() ? [...open, ...ended].filter(job => job.id.startsWith(jobId())) : [];
  return matches.length === 1 ? matches[0] : undefined;
}

/** A statement of several jobs is listed once, under its last, with the losses of them all. */
function statements(cluster) {
  const hit = [...cluster.open, ...cluster.ended].filter(job => job.lost_workers && !job.is_last_job);
  const whole = job => ({
    ...job, lost_workers: hit.filter(step => step.statement === job.statement).reduce((sum, step) => sum + step.lost_workers, job.lost_workers),
  });
  const listed = jobs => jobs.filter(job => job.is_last_job).map(whole);
  return { ...cluster, open: listed(cluster.open), ended: listed(cluster.ended) };
}

async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  // The session has expired, so reloading shows the sign-in form. A reload would abort the navigation of a sign-out.
  if (response.status === 401 && !isSigningOut) location.reload();
  if (!response.ok) throw new Error(`${path}: ${response.status}`);
  return response.json();
}

async function poll() {
  if (isPolling || document.hidden) return;
  isPolling = true;
  pollingSince ??= Date.now();
  try {
    const cluster = await get('/api/overview');
    const job = findJob(cluster);
    const isFinal = report?.id === job?.id && report?.state === job?.state && !isOpen(job ?? {});
    if (job && !isFinal) report = await get(`/api/jobs/${job.id}`);
    [lastResponse, pollingSince] = [{ cluster, at: Date.now() }, null];
    refreshColumns(cluster, choices);
    refreshSearch(choices);
  } catch {
    // `draw` reports the outage once it has lasted long enough.
  }
  isPolling = false;
  draw();
}

/** Returns the last response, with its clock and its age advanced to the present. */
function present() {
  const { cluster, at } = lastResponse;
  const limitMs = 1000 * cluster.stale_after_s;
  const gatewayIsSilent = pollingSince != null && Date.now() - pollingSince > limitMs;
  const isStale = gatewayIsSilent || cluster.age_s == null || cluster.age_s >= cluster.stale_after_s;
  const age_s = cluster.age_s == null ? null : cluster.age_s + (Date.now() - at) / 1000;
  return { ...cluster, now_ms: cluster.now_ms + Date.now() - at, age_s, isStale, gatewayIsSilent };
}

function draw() {
  if (!lastResponse) return;
  const cluster = present();
  const all = alerts(statements(cluster));
  const job = findJob(cluster);
  const worker = mustShowWorker && workerId();
  if (worker) choices.worker = worker;
  const page = job ? jobPage(cluster, job, report?.id === job.id ? report : null, choices)
    : jobId() ? unknownJobPage(cluster, jobId()) : overview(statements(cluster), choices);
  const isOld = cluster.isStale || cluster.age_s > 2 * cluster.stale_after_s;
  const wasSearching = document.activeElement?.matches('.search');
  patch(document.querySelector('main'), [
    h('div.stack', (cluster.isStale || !jobId()) && banner(all, choices)),
    cluster.age_s != null && h('div.stack', { class: isOld ? 'stale' : null }, page),
  ]);
  // The box is made anew when the cards above it change.
  const search = document.querySelector('.search');
  if (search && search.value !== (choices.search ?? '')) search.value = choices.search;
  if (wasSearching) search?.focus({ preventScroll: true });
  const freshness = !isOld ? `Live · ${clock(cluster.now_ms, cluster.now_ms)}`
    : cluster.age_s == null ? 'No data' : `Stale · ${duration(Math.round(cluster.age_s))} old`;
  patch(document.querySelector('#freshness'), [h('span.badge', { class: isOld ? 'down' : 'live' }, freshness)]);
  document.title = `${all[0].title} · Tidewater`;
  if (worker) document.querySelector('.details')?.scrollIntoView({ block: 'center' });
  mustShowWorker = false;
}

function choose(button) {
  if (!button || choices[button.dataset.choice] === button.value) return;
  choices[button.dataset.choice] = button.value;
  // Clear the selected worker, because another metric ranks a different worker first.
  if (button.dataset.choice === 'map') delete choices.worker;
  draw();
}

addEventListener('click', event => choose(event.target.closest('[data-choice]')));
addEventListener('click', event => {
  const button = event.target.closest('[data-action]');
  if (button) actions[button.dataset.action](button.value, choices, draw, lastResponse.cluster).then(draw);
});
addEventListener('submit', () => (isSigningOut = true));
addEventListener('pageshow', () => (isSigningOut = false));
addEventListener('input', ({ target }) => {
  choices.search = target.value;
  refreshSearch(choices).then(draw);
});
addEventListener('mousemove', event => choose(event.target.closest?.('button.worker')));
// The whole map is a single Tab stop, and the arrow keys move between its workers.
addEventListener('keydown', ({ target, key }) => {
  const next = target.matches('button.worker') && { ArrowLeft: target.previousSibling, ArrowRight: target.nextSibling }[key];
  if (!next) return;
  next.focus();
  choose(next);
});
addEventListener('hashchange', () => {
  scrollTo(0, 0);
  choices.confirming = null;
  mustShowWorker = true;
  draw();
  poll();
});
// A hidden tab does not poll, so its content is stale when it becomes visible again.
document.addEventListener('visibilitychange', () => {
  pollingSince = null;
  draw();
  poll();
});
setInterval(() => (isPolling ? draw() : poll()), POLL_INTERVAL_MS);
poll();
