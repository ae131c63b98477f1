// Follows one shard's log, and opens it at its first failure.

import { ApiError, get } from "./api.js";
import { h } from "./dom.js";
import { count, sentence } from "./format.js";
import { cleanLine, failureRanker } from "./terminal.js";

// The browser lays out only the blocks that are near the screen, so megabytes of log stay quick.
const BLOCK_LINES = 200;
const LONGEST_LINE = 10_000;
const NEAR_END_PIXELS = 40;
const CONTEXT_PIXELS = 80;

export function logView() {
  const [text, note] = [h("pre.log", { tabindex: 0 }), h("span.dim")];
  const [toFailure, toEnd] = ["First failure", "End"].map((label) => h("button", {}, label));
  const element = h("div.stack", { hidden: "" }, text, h("div.aside.below", {}, toFailure, toEnd, note));
  let reader;

  // Called at every poll. It reads what has been written since the last.
  function follow(build, shard) {
    element.hidden = !shard;
    const key = shard && `${build.id}/${shard.shard}`;
    if (key !== reader?.key) {
      // `rest` is the line that has not ended yet. `drawn` counts the lines in blocks that are full.
      reader = { key, offset: 0, lines: [], rest: "", drawn: 0, done: false, busy: false, failure: null };
      text.replaceChildren(h("span.block"));
      note.textContent = "";
      toFailure.hidden = true;
    }
    if (shard && !reader.busy) catchUp(reader, build, shard);
  }

  async function catchUp(mine, build, shard) {
    let [trouble, grew] = ["", false];
    mine.busy = true;
    try {
      for (let more = !mine.done; more && mine === reader; ) {
        const chunk = await get(`builds/${build.id}/log`, { shard: shard.shard, offset: mine.offset });
        more = !chunk.done && chunk.next > mine.offset;
        Object.assign(mine, { offset: chunk.next, done: chunk.done });
        grew = take(mine, chunk.text) || grew;
      }
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      trouble = `${sentence(error.message)}, so the log can't be read now.`;
    } finally {
      mine.busy = false;
    }
    if (mine !== reader) return;
    if (mine.done && !mine.offset && !mine.fromRecord) grew = mine.fromRecord = take(mine, shard.excerpt);
    const atEnd = text.scrollHeight - text.scrollTop - text.clientHeight < NEAR_END_PIXELS;
    if (grew) draw(mine);
    if (grew && atEnd && mine.failure === null) scrollToEnd();
    if (mine.done && mine.failure === null && shard.outcome === "failed") markFailure(mine, shard.test, atEnd);
    note.textContent = trouble || remark(mine);
  }

  function draw(mine) {
    const last = text.lastChild;
    for (; mine.lines.length - mine.drawn >= BLOCK_LINES; mine.drawn += BLOCK_LINES) {
      last.before(h("span.block.full", {}, mine.lines.slice(mine.drawn, mine.drawn + BLOCK_LINES).join("\n")));
    }
    // It appends where it can, so that a selection survives.
    const [shown, content] = [last.textContent, allLines(mine).slice(mine.drawn).join("\n")];
    if (content.startsWith(shown)) last.append(content.slice(shown.length));
    else last.textContent = content;
  }

  // A reader who has scrolled away is left where they are.
  function markFailure(mine, test, jump) {
    const [lines, rank] = [allLines(mine), failureRanker(test)];
    let best = 0;
    mine.failure = -1;
    lines.forEach((line, index) => rank(line) > best && ([best, mine.failure] = [rank(line), index]));
    if (mine.failure < 0) return;
    const first = mine.failure - (mine.failure % BLOCK_LINES);
    const [before, after] = [lines.slice(first, mine.failure), lines.slice(mine.failure + 1, first + BLOCK_LINES)];
    const block = text.children[first / BLOCK_LINES];
    block.replaceChildren([...before, ""].join("\n"), h("mark", {}, lines[mine.failure]), ["", ...after].join("\n"));
    block.classList.remove("full");
    toFailure.hidden = false;
    if (jump) scrollToFailure();
  }

  const scrollToEnd = () => (text.scrollTop = text.scrollHeight);
  const scrollToFailure = () => (text.scrollTop = text.querySelector("mark").offsetTop - CONTEXT_PIXELS);
  toEnd.addEventListener("click", scrollToEnd);
  toFailure.addEventListener("click", scrollToFailure);
  return { element, follow };
}

// Returns whether there was anything to take.
function take(reader, text) {
  const raw = (reader.rest + text).split("\n");
  reader.rest = raw.pop();
  for (const line of raw) reader.lines.push(shownLine(line));
  return text !== "";
}

function shownLine(raw) {
  const line = cleanLine(raw);
  return line.length > LONGEST_LINE ? `${line.slice(0, LONGEST_LINE)} [and ${count(line.length - LONGEST_LINE)} more characters]` : line;
}

const allLines = ({ lines, rest }) => (rest ? [...lines, shownLine(rest)] : lines);

function remark(reader) {
  if (!reader.done) return "Following the log.";
  if (reader.fromRecord) return "The log is gone. This is its end, from the record.";
  if (!reader.offset) return "The log is empty, or past its retention.";
  return reader.failure >= 0 && reader.failure !== null ? `The first failure is on line ${count(reader.failure + 1)} of ${count(allLines(reader).length)}.` : "";
}
