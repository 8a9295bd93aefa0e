import { LatticeError } from "../errors.js";
import type { Attributes, DeltaLike, Op } from "./delta.js";
import { getOpLength } from "./edit.js";
import { areAttributesEqual } from "./runs.js";

/**
 * Returns the canonical form of an untrusted delta. The result shares no object with `delta`.
 *
 * @throws LatticeError `invalid_delta` if a component is malformed, or `schema_violation` if it is an embed
 */
export function canonicalizeDelta(delta: DeltaLike): Op[] {
  const source: unknown = (delta as Partial<DeltaLike> | null | undefined)?.ops;
  if (!Array.isArray(source)) throw new LatticeError("invalid_delta", "delta.ops must be an array");
  const ops: Op[] = [];
  source.forEach((component, opIndex) => {
    const op = parseComponent(component, opIndex);
    if (getOpLength(op) > 0) appendOp(ops, op);
  });
  const last = ops.at(-1);
  if (last?.retain !== undefined && last.attributes === undefined) ops.pop();
  return ops;
}

function parseComponent(component: unknown, opIndex: number): Op {
  const {
    insert,
    retain,
    delete: deleteCount,
    attributes,
    ...otherFields
  } = (component ?? {}) as Record<string, unknown>;
  if (Number(insert !== undefined) + Number(retain !== undefined) + Number(deleteCount !== undefined) !== 1) {
    throw new LatticeError("invalid_delta", `ops[${opIndex}] must have exactly one of insert, retain and delete`);
  }
  const unexpectedField = deleteCount !== undefined && attributes ? "attributes" : Object.keys(otherFields)[0];
  if (unexpectedField !== undefined) {
    throw new LatticeError("invalid_delta", `ops[${opIndex}] has the unexpected field ${unexpectedField}`);
  }
  if (deleteCount !== undefined) return { delete: parseLength(deleteCount, `ops[${opIndex}].delete`) };
  if (insert !== undefined && typeof insert !== "string") {
    throw new LatticeError("schema_violation", `ops[${opIndex}].insert must be a string; the schema has no embeds`);
  }
  const op: Op = insert === undefined ? { retain: parseLength(retain, `ops[${opIndex}].retain`) } : { insert };
  if (attributes === undefined || attributes === null) return op;
  if (typeof attributes !== "object" || Array.isArray(attributes)) {
    throw new LatticeError("invalid_delta", `ops[${opIndex}].attributes must be an object`);
  }
  const entries = Object.entries(attributes as Attributes).filter(([, value]) => value !== undefined);
  if (entries.length > 0) op.attributes = Object.fromEntries(entries);
  return op;
}

function parseLength(value: unknown, name: string): number {
  if (Number.isSafeInteger(value) && (value as number) >= 0) return value as number;
  throw new LatticeError("invalid_delta", `${name} must be a non-negative integer, got ${JSON.stringify(value)}`);
}

/** Like `Delta.push`, without its deep copy, which costs more than the rest of a keystroke. */
function appendOp(ops: Op[], op: Op): void {
  const index = op.insert !== undefined && ops.at(-1)?.delete !== undefined ? ops.length - 1 : ops.length;
  const previous = ops[index - 1];
  if (previous !== undefined && areAttributesEqual(previous.attributes, op.attributes)) {
    for (const kind of ["retain", "delete"] as const) {
      if (previous[kind] === undefined || op[kind] === undefined) continue;
      previous[kind] = getOpLength(previous) + getOpLength(op);
      return;
    }
    if (previous.insert !== undefined && op.insert !== undefined) {
      previous.insert = (previous.insert as string) + (op.insert as string);
      return;
    }
  }
  ops.splice(index, 0, op);
}
