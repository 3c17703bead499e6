// Formats numbers, sizes and times for display.

export const number = value => value.toLocaleString('en-US');

export const count = (value, one, many = `${one}s`) => `${number(value)} ${value === 1 ? one : many}`;

const SHORT = new Intl.NumberFormat('en-US', { notation: 'compact', maximumSignificantDigits: 3 });
export const roughly = value => (value < 1e5 ? number(value) : SHORT.format(value));

/** Rounds down, so that nothing unfinished shows as 100%. */
export const percent = share => `${Math.floor(100 * share)}%`;

export function bytes(value) {
  const unit = Math.min(5, Math.floor(Math.log2(Math.max(1, value)) / 10));
  const amount = value / 1024 ** unit;
  return `${+amount.toFixed(amount < 100 ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'][unit]}`;
}

export function duration(seconds) {
  const whole = Math.round(seconds);
  const pair = (large, size, small, each) => {
    const rest = Math.floor((whole % size) / each);
    return `${Math.floor(whole / size)} ${large}${rest ? ` ${rest} ${small}` : ''}`;
  };
  if (seconds > 0 && seconds < 0.1) return `${Math.round(1000 * seconds)} ms`;
  if (seconds < 10) return `${+seconds.toFixed(seconds < 1 ? 2 : 1)} s`;
  if (whole < 60) return `${whole} s`;
  if (whole < 3600) return pair('min', 60, 's', 1);
  return whole < 172800 ? pair('h', 3600, 'min', 60) : pair('d', 86400, 'h', 3600);
}

/** Formats a time in the browser's zone, and adds the date if the time is far from now. */
export function clock(ms, nowMs) {
  const day = Math.abs(nowMs - ms) > 12 * 3600e3 ? { day: 'numeric', month: 'short' } : { second: '2-digit' };
  return new Date(ms).toLocaleString('en-GB', { hour: '2-digit', minute: '2-digit', ...day });
}

export function some(names, most = 8) {
  const more = names.length > most ? ` and ${number(names.length - most)} more` : '';
  return names.slice(0, most).join(', ') + more;
}

export const jobName = job => job.request_id ?? job.table ?? job.output ?? `Query ${job.id.slice(0, 8)}`;

const shellWord = text => /^[\w.,:/-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`;
export const dismissCommand = (overview, job) => `tidewater job dismiss ${job} --cluster ${shellWord(overview.cluster)}`;
