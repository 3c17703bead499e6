// The buttons that ask the gateway for something. Each keeps its progress and its answer among the user's choices.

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

  async columns(table, choices, draw) {
    if (choices.columns.delete(table)) return;
    const answer = {};
    choices.columns.set(table, answer);
    draw();
    Object.assign(answer, await ask(`/api/columns?${new URLSearchParams({ table })}`, 'GET'));
  },
};
