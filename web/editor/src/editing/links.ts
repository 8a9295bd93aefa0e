import type { Node, ResolvedPos } from "prosemirror-model";
import type { Command, EditorState } from "prosemirror-state";
import { createInlineNodes, createMark } from "../binding/conversion.js";
import { formatText } from "./format-text.js";
import { normalizeLink, schema } from "../binding/schema.js";
import { clampToText, type TextRange } from "./text-range.js";

interface Link extends TextRange {
  readonly url: string;
}

const PROTOCOL = /^[a-z][a-z0-9+-]*:(?!\d)/i;
/** At least two labels, of which the last is not a number, as that of "4.2" or "4.2a" is. */
const DOMAIN_NAME = /^([\w-]+\.)+[a-z][a-z0-9-]+\.?$/;
const IPV4_ADDRESS = /^[\d.]+$/;

/** Returns the link for a typed `address`, or null if there is none. Completes a domain name or email address. */
export function parseAddress(address: string): string | null {
  // The URL parser would take the words of `see jo@example.com` for a user name.
  if (/^[^?#]*\s[^/?#]*@/.test(address)) return null;
  if (!PROTOCOL.test(address) && /^[^/?#]+@/.test(address)) return normalizeLink(`mailto:${address}`);
  const url = normalizeLink(PROTOCOL.test(address) ? address : `https://${address}`);
  if (url === null) return null;
  const { hostname } = new URL(url);
  if (!PROTOCOL.test(address)) return DOMAIN_NAME.test(hostname) ? url : null;
  // The URL parser expands "4.2" to the address 4.0.0.2.
  return IPV4_ADDRESS.test(hostname) && !address.includes(hostname) ? null : url;
}

/** Returns the links of the line at `position`, each with its whole extent. */
function listLinks(position: ResolvedPos): Link[] {
  const links: Link[] = [];
  position.parent.forEach((text, offset) => {
    const url = schema.marks.link.isInSet(text.marks)?.attrs.value as string | undefined;
    if (url === undefined) return;
    const from = position.start() + offset;
    const previous = links.at(-1);
    const continuesLink = previous?.url === url && previous.to === from;
    links.push({ url, from: continuesLink ? links.pop()!.from : from, to: from + text.nodeSize });
  });
  return links;
}

/** Returns the link that contains the selection. */
export function findLink({ doc, selection }: EditorState): Link | null {
  const { from, to } = clampToText(doc, selection);
  return listLinks(doc.resolve(from)).find((link) => link.from <= from && to <= link.to) ?? null;
}

/** Extends the selection to the whole of each link that it includes a part of. */
function extendToLinks({ doc, selection }: EditorState): TextRange {
  const findSplitLink = (position: number) =>
    listLinks(doc.resolve(position)).find((link) => link.from < position && position < link.to);
  const { from, to } = clampToText(doc, selection);
  return { from: findSplitLink(from)?.from ?? from, to: findSplitLink(to)?.to ?? to };
}

/** Returns the links within `range` whose text is their own address. */
function listSelfDescribingLinks(doc: Node, { from, to }: TextRange): Link[] {
  const links: Link[] = [];
  doc.nodesBetween(from, to, (_line, position) => {
    links.push(...listLinks(doc.resolve(position + 1)));
    return false;
  });
  return links.filter(
    (link) => from <= link.from && link.to <= to && isSameAddress(doc.textBetween(link.from, link.to), link.url),
  );
}

/** A displayed address often omits the protocol, "www." or the final slash. */
function isSameAddress(text: string, url: string): boolean {
  const shortenUrl = (fullUrl: string) => fullUrl.replace(/^https?:\/\/(www\.)?|\/$/g, "").toLowerCase();
  const displayedUrl = parseAddress(text.trim());
  return displayedUrl !== null && shortenUrl(displayedUrl) === shortenUrl(url);
}

/**
 * Links the selection to `url`, or unlinks it if `url` is null. An existing link changes as a whole, and if its text
 * is its address, that becomes `address`. At a caret outside any link, inserts `url` as linked text.
 */
export function setLink(url: string | null, address = url ?? ""): Command {
  return (state, dispatch) => {
    const range = findLink(state) ?? extendToLinks(state);
    const { from, to } = range;
    const transaction = state.tr;
    if (url === null) formatText(transaction, from, to, { link: null });
    else if (from === to) transaction.insert(from, schema.text(url, [createMark("link", url)]));
    else {
      formatText(transaction, from, to, { link: url });
      for (const link of listSelfDescribingLinks(state.doc, range).reverse()) {
        if (link.url === url) continue;
        const { marks } = transaction.doc.nodeAt(link.from)!;
        // Spaces that the link includes separate it from its neighbors.
        const text = state.doc.textBetween(link.from, link.to).replace(/\S(.*\S)?/, () => address);
        transaction.replaceWith(link.from, link.to, createInlineNodes(text, marks));
      }
    }
    dispatch?.(transaction);
    return true;
  };
}
