import { type Attributes, getAttributeScope, isValidAttribute, OBJECT_CHARACTER } from "@lattice-docs/client";
import { type DOMOutputSpec, type Fragment, Mark, type MarkSpec, type Node, Schema } from "prosemirror-model";
import { filterAttributes, OBJECT_SELECTOR, readObject, renderObject } from "./objects.js";
import { getTextDirection } from "./text-direction.js";
import { findDisplayedMark, renderSuggestedText } from "../suggestions/mark-rendering.js";

export const HEADING_TYPES = ["h1", "h2", "h3", "h4", "h5", "h6"] as const;
export const BLOCK_TYPES = [...HEADING_TYPES, "quote", "ordered", "bullet"] as const;
export const ALIGNMENTS = ["center", "right", "justify"] as const;
export const LINE_SELECTOR = `p, blockquote, ${HEADING_TYPES.join(", ")}`;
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
  /** The newline's other attributes, such as `list`, `cell` and `note`. */
  readonly extra: Attributes;
};

export const DEFAULT_LINE_FORMAT: LineFormat = { block: null, indent: null, align: null, extra: {} };

export function getLineFormat(line: Node): LineFormat {
  return line.attrs as LineFormat;
}

/** Converts a newline's attributes. Those of the whole document, such as `template`, are not a line's. */
export function parseLineFormat({ block = null, indent = null, align = null, ...others }: Attributes): LineFormat {
  const extra = filterAttributes(others, (key) => getAttributeScope(key) !== "document");
  return { block, indent, align, extra } as LineFormat;
}

export function formatLineAttributes({ extra, ...fields }: LineFormat): Attributes {
  return filterAttributes({ ...fields, ...extra }, (_, value) => value !== null);
}

export function getCellPath(line: Node): string | undefined {
  return getLineFormat(line).extra.cell as string | undefined;
}

export function isListItem({ block }: Pick<LineFormat, "block">): boolean {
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
    extra: {},
  };
}

function defineFlagMark(tag: string): MarkSpec {
  return { parseDOM: [{ tag }], toDOM: () => [tag, 0] };
}

/** Holds an attribute that has no mark type of its own. A text has one such mark per key. */
function defineAttributeMark(isInclusive: boolean): MarkSpec {
  return {
    attrs: { key: {}, value: {} },
    inclusive: isInclusive,
    excludes: "",
    toDOM: ({ attrs }) => ["span", { "data-attributes": JSON.stringify({ [attrs.key]: attrs.value as unknown }) }, 0],
  };
}

function defineSuggestionMark(isInclusive: boolean): MarkSpec {
  const toDOM = ({ attrs }: Mark) => {
    const element = renderSuggestedText({ [attrs.key]: attrs.value as unknown });
    return { dom: element, contentDOM: element };
  };
  return { ...defineAttributeMark(isInclusive), toDOM };
}

export function isSuggestionMark({ type }: Mark): boolean {
  return type === schema.marks.insertion || type === schema.marks.suggestion;
}

/** Returns whether `mark` suggests that its text be inserted or deleted, which does not apply to text that is typed there. */
export function isTextSuggestionMark(mark: Mark): boolean {
  return isSuggestionMark(mark) && !(mark.attrs.key as string).startsWith("format:");
}

/** `color` is #rrggbb. */
function isDarkColor(color: string): boolean {
  const [red, green, blue] = [1, 3, 5].map((index) => Number.parseInt(color.slice(index, index + 2), 16));
  return 0.3 * red! + 0.6 * green! + 0.1 * blue! < 70;
}

const CONTAINER_TAGS = ["table", "tr", "td"] as const;

function renderContainer({ attrs }: Mark): DOMOutputSpec {
  const path = attrs.path as string;
  const tag = CONTAINER_TAGS[(path.split("/").length - 1) % CONTAINER_TAGS.length]!;
  if (tag !== "table") return [tag, { "data-path": path }, 0];
  // `content-visibility` has no effect on a table itself.
  return ["div", { class: "lattice-table", "data-path": path }, ["table", ["colgroup"], ["tbody", 0]]];
}

/**
 * A flat schema: one `line` node per newline of the Delta, and one mark per inline attribute.
 * It constrains nothing across lines, so every merge of edits renders without a repair.
 *
 * A line in a table has a `container` mark for its table, its row and its cell. ProseMirror draws one element around
 * adjacent nodes with an equal mark, so tables are nested in the DOM and occupy no positions.
 */
export const schema = new Schema({
  nodes: {
    doc: { content: "line+", marks: "container" },
    line: {
      content: "(text | softBreak | object)*",
      attrs: { block: { default: null }, indent: { default: null }, align: { default: null }, extra: { default: {} } },
      defining: true,
      selectable: false,
      parseDOM: [{ tag: LINE_SELECTOR, getAttrs: readLineFormat }],
      toDOM(line) {
        const { block, indent, align, extra } = getLineFormat(line);
        const tag = findHeadingType(block) ?? (block === "quote" ? "blockquote" : "p");
        const dir = getTextDirection(line.textContent);
        return [
          tag,
          {
            dir,
            "data-block": block,
            "data-indent": indent,
            "data-align": align,
            "data-list": extra.list && "",
            "data-note": extra.note,
            "data-line-suggestion": findDisplayedMark(extra)?.kind,
          },
          0,
        ];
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
    object: {
      inline: true,
      selectable: false,
      attrs: { attributes: {} },
      leafText: () => OBJECT_CHARACTER,
      parseDOM: [
        {
          tag: OBJECT_SELECTOR,
          priority: 60,
          getAttrs(element) {
            const attributes = readObject(element);
            return attributes !== null && { attributes };
          },
        },
      ],
      toDOM: (node) => renderObject(node.attrs.attributes as Attributes),
    },
  },
  marks: {
    container: { attrs: { path: {} }, excludes: "", toDOM: renderContainer },
    anchor: defineAttributeMark(false),
    // The browser types into the element at the caret, which is that of the suggestion that the typing continues.
    insertion: defineSuggestionMark(true),
    suggestion: defineSuggestionMark(false),
    attribute: defineAttributeMark(true),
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
    highlight: {
      attrs: { value: {} },
      toDOM(mark) {
        // The page's Content-Security-Policy forbids a `style` attribute, but not this property.
        const element = document.createElement("span");
        element.dataset.highlight = element.style.backgroundColor = mark.attrs.value as string;
        if (isDarkColor(mark.attrs.value as string)) element.style.color = "#fff";
        return { dom: element, contentDOM: element };
      },
    },
    caps: { toDOM: () => ["span", { "data-attributes": '{"caps":true}', "data-caps": "" }, 0] },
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

/** ProseMirror compares each line's marks in every update, and identical ones fastest. Any subset of them suffices. */
const containerMarksByPath = new Map<string, readonly Mark[]>();
const MAX_CACHED_PATH_COUNT = 100_000;

/** Returns the marks of the tables, rows and cells along `path`, from the outermost. */
export function getContainerMarks(path = ""): readonly Mark[] {
  if (path === "") return Mark.none;
  let marks = containerMarksByPath.get(path);
  if (marks === undefined) {
    if (containerMarksByPath.size === MAX_CACHED_PATH_COUNT) containerMarksByPath.clear();
    marks = [...getContainerMarks(path.replace(/\/?[^/]+$/, "")), schema.marks.container.create({ path })];
    containerMarksByPath.set(path, marks);
  }
  return marks;
}

/** Every line is created here or copied, so that its marks agree with its `cell`. */
export function createLine(format = DEFAULT_LINE_FORMAT, content?: Fragment | readonly Node[]): Node {
  return schema.nodes.line.create(format, content, getContainerMarks(format.extra.cell as string | undefined));
}
