import { type Change, Delta } from "@lattice-docs/client";

export type UndisplayedChange = Pick<Change, "delta" | "user">;

/** Returns the user of the latest among the `changes` that are nearest to `index`, which applies before all of them. */
export function findNearestUser(changes: readonly UndisplayedChange[], index: number): string | undefined {
  let nearest: { user: string; distance: number } | undefined;
  let currentIndex = index;
  for (const { delta, user } of changes) {
    const distance = measureDistance(delta, currentIndex);
    if (distance <= (nearest?.distance ?? Infinity)) nearest = { user, distance };
    currentIndex = delta.transformPosition(currentIndex, true);
  }
  return nearest?.user;
}

function measureDistance({ ops }: Delta, index: number): number {
  let distance = Infinity;
  let end = 0;
  for (const op of ops) {
    const start = end;
    if (op.insert === undefined) end += Delta.Op.length(op);
    if (op.retain === undefined || op.attributes)
      distance = Math.min(distance, Math.max(start - index, index - end, 0));
  }
  return distance;
}
