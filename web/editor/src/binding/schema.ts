import { isValidAttribute } from "@lattice-docs/client";
import { type Attrs, type Fragment, type MarkSpec, type Node, Schema } from "prosemirror-model";
import { getTextDirection } from "./text-direction.js";

export const HEADING_TYPES = ["h1", "h2", "h3", "h4", "h5", "h6"] as const;
export const BLOCK_TYPES = [...HEADING_TYPES, "quote", "ordered", "bullet"] as const;
export const ALIGNMENTS = ["center", "right", "justify"] as const;
const MAX_INDENT = 8;
/** A line break within a paragraph. */
export const SOFT_BREAK = "\u2028";

export type BlockType = (typeof BLOCK_TYPES)[number];
export type Alignment = (typeof ALIGNMENTS)[number];

/** The attributes of a `line` node. Null stands for an attribute that the newline lacks. */
export type LineFormat = {
  readonly block: BlockType | null;
  readonly indent: number | null;
  readonly align: Alignment | null;
};

export const DEFAULT_LINE_FORMAT: LineFormat = { block: null, indent: null, align: null };

export function getLineFormat(line: Node): LineFormat {
  return line.attrs as LineFormat;
}

export function isListItem({ block }: LineFormat): boolean {
  return block === "ordered" || block === "bullet";
}

export function findHeadingType(name: string | null): BlockType | null {
  return HEADING_TYPES.find((type) => type === name) ?? null;
}

/** Limits `level` to the schema's range, in which level 0 is the absent attribute. */
export function clampIndent(level: number): number | null {
  return level >= 1 ? Math.min(Math.floor(level), MAX_INDENT) : null;
}

/** Returns the serialized form of `url`, or null if the schema does not allow it as a link. */
export function normalizeLink(url: string): string | null {
  if (!URL.canParse(url)) return null;
  const { href } = new URL(url);
  return isValidAttribute("link", href) ? href : null;
}

/** Reads the `data-` attributes that a `line` node renders, ignoring values outside the schema. */
export function readLineFormat({ dataset }: HTMLElement): LineFormat {
  return {
    block: BLOCK_TYPES.find((type) => type === dataset.block) ?? null,
    indent: clampIndent(Number(dataset.indent)),
    align: ALIGNMENTS.find((alignment) => alignment === dataset.align) ?? null,
  };
}

function defineFlagMark(tag: string): MarkSpec {
  return { parseDOM: [{ tag }], toDOM: () => [tag, 0] };
}

/**
 * A flat schema: one `line` node per newline of the Delta, and one mark per inline attribute.
 * It constrains nothing across lines, so every merge of edits renders without a repair.
 */
export const schema = new Schema({
  nodes: {
    doc: { content: "line+" },
    line: {
      content: "(text | softBreak)*",
      attrs: { block: { default: null }, indent: { default: null }, align: { default: null } },
      defining: true,
      selectable: false,
      parseDOM: [{ tag: `p, blockquote, ${HEADING_TYPES.join(", ")}`, getAttrs: readLineFormat }],
      toDOM(line) {
        const { block, indent, align } = getLineFormat(line);
        const tag = findHeadingType(block) ?? (block === "quote" ? "blockquote" : "p");
        const dir = getTextDirection(line.textContent);
        return [tag, { dir, "data-block": block, "data-indent": indent, "data-align": align }, 0];
      },
    },
    text: {},
    // Browsers do not break a line at the character itself. Like the character, this node occupies one position.
    softBreak: {
      inline: true,
      selectable: false,
      leafText: () => SOFT_BREAK,
      parseDOM: [{ tag: "br[data-soft-break]" }],
      toDOM: () => ["br", { "data-soft-break": "" }],
    },
  },
  marks: {
    link: {
      attrs: { value: {} },
      inclusive: false,
      parseDOM: [
        {
          tag: "a[href]",
          getAttrs(element) {
            const value = element.getAttribute("href") ?? "";
            return normalizeLink(value) === null ? false : { value };
          },
        },
      ],
      toDOM: (mark) => [
        "a",
        {
          href: mark.attrs.value as string,
          title: mark.attrs.value as string,
          target: "_blank",
          rel: "noopener noreferrer",
        },
        0,
      ],
    },
    bold: defineFlagMark("strong"),
    italic: defineFlagMark("em"),
    underline: defineFlagMark("u"),
    strike: defineFlagMark("s"),
    script: {
      attrs: { value: {} },
      parseDOM: [
        { tag: "sub", attrs: { value: "sub" } },
        { tag: "sup", attrs: { value: "super" } },
      ],
      toDOM: (mark) => [mark.attrs.value === "sub" ? "sub" : "sup", 0],
    },
  },
});

export function createLine(format: Attrs | null = null, content?: Fragment | readonly Node[]): Node {
  return schema.nodes.line.create(format, content);
}
