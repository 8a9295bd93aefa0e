import type { Version } from "@lattice-docs/client";

const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export function formatTime(timeMillis: number): string {
  return TIME_FORMAT.format(timeMillis);
}

export function getVersionTitle({ seq, name }: Version): string {
  return name ?? `Version ${seq}`;
}
