export type Steps = (string | string[])[];

export const TEXT = "Terms\nIt is valid for 250 days.\nEnd\n";

/** Alice makes her changes offline, and reconnects after those of bob are saved. */
export function listMergeSteps(aliceCommands: string[], bobCommand: string): Steps {
  return [["alice disconnect", ...aliceCommands, bobCommand], "alice reconnect"];
}
