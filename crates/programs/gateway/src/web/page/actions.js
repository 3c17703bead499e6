// The buttons that ask the gateway for something. Each keeps its progress and its answer among the user's choices.

const EXTERNAL_COLUMNS_LAST_MS = 60e3;

async function ask(path, method) {
  try {
    const response = await fetch(path, { method });
    const text = await response.text();
    return response.ok ? { text } : { error: text || 'The cluster has not answered in time.' };
  } catch {
    return { error: 'The gateway has not answered.' };
  }
}

export const actions = {
  async cancel(id, choices, draw) {
    choices.confirming = null;
    choices.cancellations.set(id, {});
    draw();
    choices.cancellations.set(id, await ask(`/api/jobs/${id}`, 'DELETE'));
  },

  async columns(table, choices, draw, cluster) {
    if (choices.columns.delete(table)) return;
    choices.columns.set(table, {});
    draw();
    await refreshColumns(cluster, choices);
  },
};

/** Reads the columns that are shown, if their tables may have changed. An external table has no version. */
export function refreshColumns({ tables, now_ms }, choices) {
  return Promise.all([...choices.columns].map(async ([table, answer]) => {
    const version = tables.find(it => it.name === table)?.version ?? `at ${Math.floor(now_ms / EXTERNAL_COLUMNS_LAST_MS)}`;
    if (answer.version === version) return;
    answer.version = version;
    const { text, error } = await ask(`/api/columns?${new URLSearchParams({ table })}`, 'GET');
    if (answer.version === version) Object.assign(answer, { text, error });
  }));
}

export async function refreshSearch(choices) {
  const words = choices.search;
  if (!words) return;
  const { text } = await ask(`/api/search?${new URLSearchParams({ words })}`, 'GET');
  if (text && words === choices.search) choices.matches = JSON.parse(text);
}
