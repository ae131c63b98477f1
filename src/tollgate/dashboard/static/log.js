// Follows one shard's log.

import { ApiError, get } from "./api.js";
import { h } from "./dom.js";

// A browser lays out megabytes of text slowly, and a failure is near the end.
const MOST_CHARACTERS = 500_000;
const TERMINAL_CODES = /\x1b\[[0-?]*[ -/]*[@-~]/g;
const NEAR_END_PIXELS = 40;

export function logView() {
  const [text, note] = [h("pre.log", { tabindex: 0 }), h("p.dim")];
  const element = h("div.stack", { hidden: "" }, text, note);
  let reader;

  // Called at every poll. It reads what has been written since the last.
  function follow(build, shard) {
    element.hidden = !shard;
    const key = shard && `${build.id}/${shard.shard}`;
    if (key !== reader?.key) {
      reader = { key, offset: 0, kept: "", cut: false, done: false, busy: false };
      text.textContent = note.textContent = "";
    }
    if (shard && !reader.done && !reader.busy) catchUp(reader, build, shard);
  }

  async function catchUp(mine, build, shard) {
    let trouble = "";
    mine.busy = true;
    try {
      for (let more = true; more && mine === reader; ) {
        const chunk = await get(`builds/${build.id}/log`, { shard: shard.shard, offset: mine.offset });
        const all = mine.kept + chunk.text;
        more = !chunk.done && chunk.next > mine.offset;
        Object.assign(mine, { offset: chunk.next, done: chunk.done, kept: all.slice(-MOST_CHARACTERS) });
        mine.cut ||= all.length > MOST_CHARACTERS;
      }
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      trouble = `The log can't be read now: ${error.message}`;
    } finally {
      mine.busy = false;
    }
    if (mine !== reader) return;
    write((mine.kept || shard.excerpt).replace(TERMINAL_CODES, ""));
    note.textContent = trouble || remark(mine, shard);
  }

  // Appends where it can, so that a selection survives. It scrolls only for a reader who is at the end.
  function write(content) {
    const [shown, atEnd] = [text.textContent, text.scrollHeight - text.scrollTop - text.clientHeight < NEAR_END_PIXELS];
    if (content === shown) return;
    if (content.startsWith(shown)) text.append(content.slice(shown.length));
    else text.textContent = content;
    if (atEnd) text.scrollTop = text.scrollHeight;
  }

  return { element, follow };
}

function remark({ kept, cut, done }, shard) {
  if (cut) return "This is the end of a long log. `tollgate logs` prints all of it.";
  if (!done) return "Following the log.";
  if (kept) return "";
  return shard.excerpt ? "The log is gone. This is its end, from the record." : "The log is empty, or past its retention.";
}
