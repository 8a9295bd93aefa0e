// Writes WordprocessingML. A `content` or `text` that starts with "<" is XML, and any other is the text of one run.
import { RELATIONSHIP_NAMESPACE, writeParts } from "./word-package.js";

const NAMESPACES = `xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main" xmlns:r="${RELATIONSHIP_NAMESPACE}" xmlns:v="urn:schemas-microsoft-com:vml" xmlns:w14="http://schemas.microsoft.com/office/word/2010/wordml" xmlns:w15="http://schemas.microsoft.com/office/word/2012/wordml"`;

let lastAnnotationId = 1000;
export const formatRevision = (author: string) =>
  `w:id="${++lastAnnotationId}" w:author="${author}" w:date="2026-03-02T10:00:00Z"`;
export const createRun = (text: string, properties = "") =>
  `<w:r>${properties && `<w:rPr>${properties}</w:rPr>`}<w:t xml:space="preserve">${text}</w:t></w:r>`;
export const createInsertion = (text: string, author = "Bob") =>
  `<w:ins ${formatRevision(author)}>${text.startsWith("<") ? text : createRun(text)}</w:ins>`;
export const createDeletion = (text: string, author = "Bob") =>
  `<w:del ${formatRevision(author)}>${(text.startsWith("<") ? text : createRun(text)).replace(/w:t\b/g, "w:delText").replace(/w:instrText/g, "w:delInstrText")}</w:del>`;
/** Returns the rPr of a paragraph mark with the tracked change `kind`: ins, del, moveFrom or moveTo. */
export const createTrackedMark = (kind: string, author = "Bob") =>
  `<w:rPr><w:${kind} ${formatRevision(author)}/></w:rPr>`;
export const createParagraph = (content: string, properties = "") =>
  `<w:p>${properties && `<w:pPr>${properties}</w:pPr>`}${content === "" || content.startsWith("<") ? content : createRun(content)}</w:p>`;
export const createNumbering = (numberId = 1, level = 0) =>
  `<w:numPr><w:ilvl w:val="${level}"/><w:numId w:val="${numberId}"/></w:numPr>`;
export const createClause = (content: string, properties = "", level = 0) =>
  createParagraph(content, createNumbering(1, level) + properties);
export const createBookmark = (name: string, content: string) =>
  `<w:bookmarkStart w:id="${++lastAnnotationId}" w:name="${name}"/>${content.startsWith("<") ? content : createRun(content)}<w:bookmarkEnd w:id="${lastAnnotationId}"/>`;
const createFieldCharacter = (type: string) => `<w:r><w:fldChar w:fldCharType="${type}"/></w:r>`;
export const createField = (instruction: string, result: string) =>
  `${createFieldCharacter("begin")}<w:r><w:instrText xml:space="preserve"> ${instruction} </w:instrText></w:r>${createFieldCharacter("separate")}${result.startsWith("<") ? result : createRun(result)}${createFieldCharacter("end")}`;
export const createCell = (content: string, properties = "") =>
  `<w:tc><w:tcPr><w:tcW w:w="2400" w:type="dxa"/>${properties}</w:tcPr>${content.startsWith("<w:p>") ? content : createParagraph(content)}</w:tc>`;
export const createRow = (cells: string[], properties = "") =>
  `<w:tr>${properties && `<w:trPr>${properties}</w:trPr>`}${cells.map((cell) => (cell.startsWith("<w:tc>") ? cell : createCell(cell))).join("")}</w:tr>`;
export function createTable(rows: (string | string[])[]): string {
  const rowsXml = rows.map((row) => (Array.isArray(row) ? createRow(row) : row));
  return `<w:tbl><w:tblPr><w:tblW w:w="0" w:type="auto"/></w:tblPr><w:tblGrid>${'<w:gridCol w:w="2400"/>'.repeat(rowsXml[0]!.split("<w:tc>").length - 1)}</w:tblGrid>${rowsXml.join("")}</w:tbl>`;
}
export const createNoteMark = (id: number) =>
  `<w:r><w:rPr><w:vertAlign w:val="superscript"/></w:rPr><w:footnoteReference w:id="${id}"/></w:r>`;

const createLevel = (index: number, format: string, pattern: string) =>
  `<w:lvl w:ilvl="${index}"><w:start w:val="1"/><w:numFmt w:val="${format}"/><w:lvlText w:val="${pattern}"/></w:lvl>`;
/** numId 1 counts 1., 1.1, (a). numId 2 counts (A). numId 3 is numId 1, restarted at 1. */
const NUMBERING =
  `<w:abstractNum w:abstractNumId="1">${createLevel(0, "decimal", "%1.")}${createLevel(1, "decimal", "%1.%2")}${createLevel(2, "lowerLetter", "(%3)")}</w:abstractNum>` +
  `<w:abstractNum w:abstractNumId="2">${createLevel(0, "upperLetter", "(%1)")}</w:abstractNum>` +
  `<w:num w:numId="1"><w:abstractNumId w:val="1"/></w:num><w:num w:numId="2"><w:abstractNumId w:val="2"/></w:num>` +
  `<w:num w:numId="3"><w:abstractNumId w:val="1"/><w:lvlOverride w:ilvl="0"><w:startOverride w:val="1"/></w:lvlOverride></w:num>`;
const STYLES =
  `<w:style w:type="paragraph" w:default="1" w:styleId="Normal"><w:name w:val="Normal"/></w:style>` +
  `<w:style w:type="paragraph" w:styleId="Heading1"><w:name w:val="heading 1"/><w:basedOn w:val="Normal"/><w:pPr><w:outlineLvl w:val="0"/></w:pPr><w:rPr><w:b/></w:rPr></w:style>`;

interface DocxOptions {
  /** Paragraphs by relationship ID. */
  headers?: Record<string, string>;
  footers?: Record<string, string>;
  /** The bodies of the IDs 1 and up. */
  footnotes?: string[];
  /** The content of the last `w:sectPr`. */
  section?: string;
}

export function createDocx(
  body: readonly string[],
  { headers = {}, footers = {}, footnotes = [], section = "" }: DocxOptions = {},
): Buffer {
  const parts: [name: string, type: string, xml: string][] = [
    ["styles", "styles", `<w:styles ${NAMESPACES}>${STYLES}</w:styles>`],
    ["numbering", "numbering", `<w:numbering ${NAMESPACES}>${NUMBERING}</w:numbering>`],
  ];
  for (const [id, content] of Object.entries(headers))
    parts.push([id, "header", `<w:hdr ${NAMESPACES}>${content}</w:hdr>`]);
  for (const [id, content] of Object.entries(footers))
    parts.push([id, "footer", `<w:ftr ${NAMESPACES}>${content}</w:ftr>`]);
  const separators = ["separator", "continuationSeparator"]
    .map(
      (type, index) =>
        `<w:footnote w:type="${type}" w:id="${index - 1}"><w:p><w:r><w:${type}/></w:r></w:p></w:footnote>`,
    )
    .join("");
  const notes = footnotes
    .map(
      (note, index) =>
        `<w:footnote w:id="${index + 1}">${note.startsWith("<") ? note : createParagraph(`<w:r><w:footnoteRef/></w:r>${createRun(` ${note}`)}`)}</w:footnote>`,
    )
    .join("");
  if (notes) parts.push(["footnotes", "footnotes", `<w:footnotes ${NAMESPACES}>${separators}${notes}</w:footnotes>`]);
  const formatRelationships = (items: [id: string, type: string, target: string][]) =>
    `<?xml version="1.0"?><Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">${items
      .map(
        ([id, type, target]) =>
          `<Relationship Id="${id}" Type="${RELATIONSHIP_NAMESPACE}/${type}" Target="${target}"/>`,
      )
      .join("")}</Relationships>`;
  const formatOverride = (name: string, type: string) =>
    `<Override PartName="/word/${name}.xml" ContentType="application/vnd.openxmlformats-officedocument.wordprocessingml.${type}+xml"/>`;
  return writeParts({
    "[Content_Types].xml": `<?xml version="1.0"?><Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types"><Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/><Default Extension="xml" ContentType="application/xml"/>${formatOverride("document", "document.main")}${parts.map(([name, type]) => formatOverride(name, type)).join("")}</Types>`,
    "_rels/.rels": formatRelationships([["main", "officeDocument", "word/document.xml"]]),
    "word/_rels/document.xml.rels": formatRelationships(parts.map(([name, type]) => [name, type, `${name}.xml`])),
    "word/document.xml": `<?xml version="1.0" encoding="UTF-8"?><w:document ${NAMESPACES}><w:body>${body.join("")}<w:sectPr>${section}</w:sectPr></w:body></w:document>`,
    ...Object.fromEntries(
      parts.map(([name, , xml]) => [`word/${name}.xml`, `<?xml version="1.0" encoding="UTF-8"?>${xml}`]),
    ),
  });
}

export const createReference = (bookmarkName: string, result: string, switches = "\\r \\h") =>
  createField(`REF ${bookmarkName} ${switches}`, result);
export const createMove = (kind: string, text: string) =>
  `<w:${kind} ${formatRevision("Bob")}>${createRun(text)}</w:${kind}>`;
