// The front page: the open jobs, the workers, the jobs that have ended, and the tables.

import { card, h, meter, tabs } from './dom.js';
import { headline, deadlineBar, owner, stateBadge } from './job.js';
import { phase } from './stages.js';
import { isOpen, outlook } from './alerts.js';
import { workerMap } from './workers.js';
import { bytes, clock, count, duration, jobName, number, roughly } from './format.js';

/** Open jobs beyond this number are shown as rows of the list. */
const MAX_CARDS = 3;
const PRIORITIES = ['high', 'normal', 'low'];
const FIRST_ROWS = 8;
const FILTERS = { All: () => true, Saves: job => job.table ?? job.output, Failed: job => ['failed', 'unknown'].includes(job.state) && job.error?.kind !== 'cancelled' };

export function overview(cluster, choices) {
  const due = job => job.due_ms ?? Number.MAX_VALUE;
  const open = [...cluster.open].sort((a, b) => due(a) - due(b) || PRIORITIES.indexOf(a.priority) - PRIORITIES.indexOf(b.priority));
  return [
    open.slice(0, MAX_CARDS).map(job => openJob(job, cluster)),
    h('div.columns',
      h('div.column', workerMap(cluster, choices)),
      h('div.column', jobs([...open.slice(MAX_CARDS), ...cluster.ended], cluster, choices), tables(cluster, choices))),
  ];
}

function openJob(job, cluster) {
  const stage = it => h('li', { class: phase(it) },
    h('b', it.name), meter(it.done / it.tasks), h('small', `${number(it.done)} of ${number(it.tasks)}`));
  return h('a.card.job', { href: `#job/${job.id}` }, headline(job, cluster), deadlineBar(job, cluster), h('ul.strip', job.stages.map(stage)));
}

function jobs(all, { now_ms }, choices) {
  const filter = choices.jobs ?? 'All';
  const row = job => {
    const { isLate, margin } = outlook(job, now_ms);
    const remarks = [owner(job) && h('b', owner(job)), isLate && margin && h('b.bad', margin), job.lost_workers > 0 && h('b.warn', `lost ${count(job.lost_workers, 'worker')}`)];
    return h('a.row', { href: `#job/${job.id}` },
      h('span.name', h('b', jobName(job)), stateBadge(job)),
      h('span.figure', duration(job.seconds)),
      h('small', remarks, job.error && job.error.kind !== 'cancelled' ? job.error.message : h('code', job.sql)),
      h('small.figure', clock(job.submitted_ms, now_ms)));
  };
  const listed = all.filter(FILTERS[filter]);
  const matches = choices.search && choices.matches;
  const uncertain = matches ? listed.filter(job => matches.uncertain.includes(job.id)).length : 0;
  return card('jobs', all.some(isOpen) ? 'Other jobs' : 'Past jobs', tabs('jobs', Object.keys(FILTERS), filter),
    h('input.search', { type: 'search', placeholder: 'Search by user, SQL, table or id', 'aria-label': 'Search the jobs' }),
    list('allJobs', listed.filter(job => !matches || matches.found.includes(job.id)), row, choices),
    uncertain > 0 && h('small', `Only the start of the SQL could be searched in ${count(uncertain, 'other statement')}.`));
}

function tables({ tables, defined_tables: defined, external_tables: external }, choices) {
  const size = ({ rows, bytes: stored, copies }) =>
    [`${roughly(rows)} rows · ${bytes(stored)} · `, h('span', { class: copies < 2 ? 'bad' : null }, count(copies, 'copy', 'copies'))];
  const row = table => {
    const isHidden = (table.rows ?? table.kind) != null && external.includes(table.name);
    const answer = !isHidden && choices.columns.get(table.name);
    return h('div',
      h('button.row', { 'data-action': isHidden ? null : 'columns', value: table.name, 'aria-expanded': Boolean(answer) },
        h('span.name', h('b', table.name), isHidden && h('small', 'hidden by an external table')),
        h('small.figure', table.rows == null ? { view: 'view', table: 'remembered' }[table.kind] ?? 'external' : size(table))),
      answer && columns(answer));
  };
  return card('tables', 'Tables', h('small', 'Select one for its columns'),
    list('allTables', [...external.map(name => ({ name })), ...tables, ...defined], row, choices));
}

function columns({ text, error }) {
  if (!text) return error ? h('p.error', error) : h('small', 'Reading…');
  return h('ul.fields', JSON.parse(text).map(({ name, type }) => h('li', h('code', name), h('small', type))));
}

function list(choice, things, row, choices) {
  const isCut = things.length > FIRST_ROWS && !choices[choice];
  return [
    things.length ? h('div', (isCut ? things.slice(0, FIRST_ROWS) : things).map(row)) : h('small', 'None.'),
    isCut && h('button.plain', { 'data-choice': choice, value: 'yes' }, `Show all ${number(things.length)}`),
  ];
}
