// Calls to the gateway.

/** For what the gateway answers by itself. */
const PATIENCE_MS = 10_000;

export function useKey(key) {
  sessionStorage.setItem("key", key);
}

export const hasKey = () => Boolean(sessionStorage.getItem("key"));

/** Throws the gateway's own message, with its `code`, unless all went well. */
export async function call(path, options = {}) {
  // A header takes no other letters, and no key has any.
  const key = sessionStorage.getItem("key")?.replace(/[^\t -~]/g, "\xff");
  const headers = key ? { authorization: `Bearer ${key}` } : {};
  const response = await fetch(path, { signal: AbortSignal.timeout(PATIENCE_MS), ...options, headers });
  if (!response.ok) throw failure(await response.json());
  return response;
}

/** Yields a stream's chunks, and the notices in its comments, which have an `event`. */
export async function* stream(path, request, signal) {
  const body = JSON.stringify({ ...request, stream: true });
  const response = await call(path, { method: "POST", body, signal });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ""; ;) {
    const { value, done } = await reader.read();
    if (done) throw new Error("the gateway hung up");
    const lines = (rest + value).split("\n");
    rest = lines.pop();
    for (const line of lines.filter(Boolean)) {
      if (line === "data: [DONE]") return;
      const message = JSON.parse(line.slice(line.indexOf(":") + 1));
      if (message.error) throw failure(message);
      yield message;
    }
  }
}

const failure = ({ error }) => Object.assign(new Error(error.message), { code: error.code });
