// Reads a job's output as a terminal would show it, and finds where it first fails.

// Colours and cursor moves; titles and links; any other escape; and controls other than tab, return and backspace.
const CODES = /\x1b\[[0-?]*[ -/]*[@-~]?|\x1b[\]P_^][^\x07\x1b]*(?:\x07|\x1b\\)?|\x1b[ -/]*[0-~]?|[\x00-\x07\x0b\x0c\x0e-\x1f\x7f]/g;
const TO_LINE_START = /\x1b\[[01]?G|\x1b\[2K/g;
const FAILS = /\b(?:FAIL|FAILED|FAILURES?|ERRORS?|FATAL|TIMEOUT)\b|^\s*(?:not ok\b|Traceback \(|panic:|[✕✗●] )|\b(?:error|fatal)(?:\[\w+\])?:|\w(?:Error|Exception)(?::|$)|\bpanicked at\b/;
const PASSES = /\b(?:PASS|PASSED|XFAIL|SKIPPED|RUN|ok)\b|✓|\b(?:FAILURES?|ERRORS?|FAILED)[:=] ?0\b/;

// A carriage return starts the line again, so a progress bar leaves only its last state.
export function cleanLine(raw) {
  const states = raw.replace(TO_LINE_START, "\r").replace(CODES, "").split("\r");
  const shown = [];
  const line = states.findLast(Boolean) ?? "";
  if (!line.includes("\b")) return line;
  for (const character of line) character === "\b" ? shown.pop() : shown.push(character);
  return shown.join("");
}

// How surely a line shows the failure: 3 names the failed test and says that it failed, 2 only names it,
// 1 reports some failure, and 0 does neither. The first line with the highest rank is the one to show.
export function failureRanker(test) {
  const name = test?.replace(/\[.*\]$/, "").split(/::|[./#]/).at(-1) || test;
  const escaped = name?.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");
  const names = name && new RegExp(`(?<!\\w)${escaped}(?!\\w)`);
  return (line) => {
    const named = names?.test(line);
    // pytest heads a failure's details with the name between underscores, long before its summary.
    const fails = FAILS.test(line) || (named && line.startsWith("__"));
    if (!named && !fails) return 0;
    if (PASSES.test(line) && !/\bnot ok\b|\bFAIL(?:ED)?\b(?![:=] ?0)/.test(line)) return 0;
    return named ? 2 + Number(fails) : 1;
  };
}
