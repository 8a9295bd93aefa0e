import QuillDelta from "quill-delta";

// quill-delta is CommonJS. Its default import is the class at run time, but its type is the class under TypeScript's
// "bundler" resolution and the module under "nodenext". This type is the class under both.
type DeltaClass = typeof QuillDelta extends { default: infer Class } ? Class : typeof QuillDelta;

/** The `Delta` class of quill-delta. */
export const Delta = QuillDelta as unknown as DeltaClass;
export type Delta = InstanceType<DeltaClass>;
export type Op = Delta["ops"][number];
export type Attributes = NonNullable<Op["attributes"]>;

/** A `Delta` or its JSON form. */
export interface DeltaLike {
  readonly ops: readonly Op[];
}
