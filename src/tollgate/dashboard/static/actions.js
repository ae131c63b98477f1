// What people can ask of the gate from a page. A button names its action, and a dialog confirms it.

import { ApiError, query, send, token } from "./api.js";
import { h, patch } from "./dom.js";
import { sentence } from "./format.js";
import { changeUrl } from "./parts.js";

const dialog = document.getElementById("ask");

const field = (label, attributes) => h("label", {}, label, h("input", attributes));
const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
const unixTime = (local) => (local ? new Date(local).getTime() / 1000 : undefined);

// `run` may resolve to sentences about the part that was not done.
const ACTIONS = {
  withdraw: (id) => ({
    question: `Withdraw change ${id}?`,
    about: "It will not land, and neither will the changes that depend on it.",
    run: () => send("DELETE", `changes/${id}`).then(() => []),
  }),
  promote: (id) => ({
    question: `Promote change ${id}?`,
    about: "It moves to the front with its queued parents, and the changes that it passes are built again.",
    fields: h("label", {}, h("input", { type: "checkbox", name: "urgent" }), "Urgent: let it land during an admin's pause"),
    run: ({ urgent }) => send("POST", `changes/${id}/promote`, { urgent: Boolean(urgent) }).then(() => []),
  }),
  waive: (id) => ({
    question: `Waive main's jobs for change ${id}?`,
    about: "It may then land once the jobs in its own file pass. Your name and reason are kept on record. If it has failed, retry it afterwards.",
    fields: field("Reason", { name: "reason", required: "", pattern: ".*\\S.*", title: "Say why, in more than spaces", maxlength: 1000 }),
    run: ({ reason }) => send("POST", `changes/${id}/waive`, { reason }).then(() => []),
  }),
  retry: (id, _, key = newKey()) => ({
    question: `Retry change ${id}?`,
    about: "Its commit goes to the back of the queue, with its failed parents and the changes that failed because of it. Any that are still queued, and bound to fail, are withdrawn and approved again.",
    async run() {
      const { changes, skipped } = await send("POST", "retries", { changes: [id], key, replace_queued: true });
      location.assign(changeUrl(changes[0].id));
      return skipped;
    },
  }),
  try: (_, __, key = newKey()) => ({
    question: "Try a commit?",
    about: "It is built on today's main, on spare workers, and nothing lands. Push it first.",
    fields: field("Commit", { name: "commit", required: "", pattern: "\\s*[0-9a-fA-F]{40}\\s*", title: "A commit's full id" }),
    async run({ commit }) {
      const { id } = await send("POST", "tries", { commit: commit.trim().toLowerCase(), key });
      location.assign(`#/tries/${id}`);
      return [];
    },
  }),
  cancelTry: (id) => ({
    question: `Cancel try ${id}?`,
    about: "Its jobs are stopped, and it has no result.",
    run: () => send("DELETE", `tries/${id}`).then(() => []),
  }),
  pause: (_, __, key = newKey()) => ({
    question: "Pause merging?",
    about: "Approvals and builds go on, but only urgent changes land. The times are in your own time zone.",
    fields: [
      field("Reason", { name: "reason", required: "", pattern: ".*\\S.*", title: "Say why, in more than spaces", maxlength: 1000 }),
      field("From (now, if left empty)", { name: "from", type: "datetime-local" }),
      field("Until (it is resumed, if left empty)", { name: "until", type: "datetime-local" }),
    ],
    run: ({ reason, from, until }) => send("POST", "pause", { reason, key, from: unixTime(from), until: unixTime(until) }).then(() => []),
  }),
  quarantine: (_, test) => ({
    question: test ? "Quarantine this test?" : "Quarantine a test?",
    about: "Builds that are planned from now on may excuse its failures, unless they hold an edit of its own file. Running builds go on as they are. If the test is listed already, this replaces its reason and expiry.",
    fields: [
      !test && field("Test, as a job names it", { name: "name", required: "", pattern: ".*\\S.*", title: "Name it, in more than spaces", maxlength: 300 }),
      field("Reason", { name: "reason", required: "", pattern: ".*\\S.*", title: "Say why, in more than spaces", maxlength: 300 }),
      field("Until (in two weeks, if left empty)", { name: "until", type: "datetime-local" }),
      field("Its file or folder (if its name does not say)", { name: "file", maxlength: 300 }),
    ],
    run: ({ name, reason, until, file }) =>
      send("POST", "quarantine", { test: test ?? name.trim(), reason, until: unixTime(until), files: file.trim() ? [file.trim()] : [] }).then(() => []),
  }),
  unquarantine: (_, test) => ({
    question: "End this test's quarantine?",
    about: "Its failures count again in the builds that are planned from now on.",
    run: () => send("DELETE", `quarantine${query({ test })}`).then(() => []),
  }),
  resume: (id) => ({
    question: `End pause ${id}?`,
    about: "Any other pause stays as it is.",
    async run() {
      const { pauses } = await send("POST", "resume", { pause: id });
      return pauses.filter((pause) => pause.id === id).map((pause) => `it is still in force: ${pause.reason}`);
    },
  }),
};

// `subject` is the title or the reason that the dialog quotes.
export const actionButton = (action, id, subject, label = sentence(action)) => h("button", { "data-action": action, "data-id": id, "data-subject": subject }, label);

function ask(button, onDone) {
  const { action, id, subject } = button.dataset;
  const { question, about, fields, run } = ACTIONS[action](Number(id), subject);
  const gate = document.getElementById("gate").dataset.name;
  const [trouble, back, confirm] = [h("div", { role: "alert", hidden: "" }), h("button", { type: "button" }, "Close"), h("button.primary", {}, button.textContent.replace("…", ""))];
  const form = h("form.stack", {}, gate && h("p.dim", {}, `Gate ${gate}`), h("h2", { id: "question" }, question), subject && h("p", {}, h("b", {}, h("bdi", {}, subject))), h("p", {}, about), fields, trouble, h("div.actions", {}, back, confirm));
  const tell = (colour, sentences) => {
    patch(trouble, sentences.map((each) => h(`p.banner.${colour}`, {}, `${sentence(each).replace(/\.$/, "")}.`)));
    trouble.hidden = !sentences.length;
    // It may have been closed while the gate was slow, and a refusal must still be seen.
    if (sentences.length && token.get()) show(form);
    else if (form.isConnected) dialog.close();
  };
  back.addEventListener("click", () => dialog.close());
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    confirm.disabled = true;
    try {
      tell("amber", await run(Object.fromEntries(new FormData(form))));
      confirm.hidden = true;
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      tell("red", [error.lasting ? error.message : `${error.message}. It may have been done even so, and it is safe to ask again`]);
    }
    confirm.disabled = false;
    onDone();
  });
  show(form);
}

function show(form) {
  if (!form.isConnected) dialog.replaceChildren(form);
  dialog.showModal();
}

// It quotes what only someone who is signed in may see.
export function dropDialog() {
  dialog.close();
  dialog.replaceChildren();
}

// Pages are patched in place, so their buttons can't keep listeners of their own.
export function listenForActions(onDone) {
  document.addEventListener("click", ({ target }) => target.dataset?.action && ask(target, onDone));
}
