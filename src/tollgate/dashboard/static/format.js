// Numbers and times, as people read them.

import { now } from "./api.js";

const NUMBERS = new Intl.NumberFormat("en");

export const count = (number) => NUMBERS.format(Math.round(number));
export const rate = (number) => (number < 10 ? `${+number.toFixed(1)}` : count(number));
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const percent = (part, whole) => `${whole ? Math.round((100 * part) / whole) : 0}%`;
// The same to be read, where 0% would hide that there was any.
export const share = (part, whole) => (part > 0 ? percent(part, whole).replace(/^0%/, "<1%") : "–");
export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1);
export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

export function duration(seconds) {
  const whole = Math.max(0, Math.round(seconds));
  const minutes = whole / 60;
  if (whole < 100) return `${whole} s`;
  if (minutes < 100) return `${+minutes.toFixed(minutes < 10 ? 1 : 0)} min`;
  return minutes < 48 * 60 ? `${+(minutes / 60).toFixed(1)} h` : `${+(minutes / 1440).toFixed(1)} days`;
}

// A sum over many workers or changes, where days would mislead.
export const workTime = (seconds) => (seconds < 36_000 ? duration(seconds) : `${count(seconds / 3600)} h`);

// When a queued change's verdict is due, if the gate can tell.
export function expected({ expected_from: from, expected_by: by, paused }) {
  if (!by) return paused ? "after the pause" : null;
  const [first, last] = [from, by].map((at) => duration(Math.max(1, at - now())));
  const [number, unit] = first.split(" ");
  return first === last ? `in about ${last}` : `in ${last.endsWith(` ${unit}`) ? number : first} to ${last}`;
}

export const ago = (at) => `${duration(now() - at)} ago`;
export const moment = (at) => new Date(at * 1000).toLocaleString([], { dateStyle: "medium", timeStyle: "medium" });

export function clock(at, withSeconds) {
  const second = withSeconds ? "2-digit" : undefined;
  return new Date(at * 1000).toLocaleTimeString([], { hour: "2-digit", minute: "2-digit", second, hourCycle: "h23" });
}
