import { type Client, type DeltaLike, getInsertedText, Delta, type LatticeDocument } from "@lattice-docs/client";
import { createElement } from "../app/dom.js";
import { describeUsers } from "../conflicts/user-names.js";
import { readNameLookup } from "./author-names.js";

interface StoredConflict {
  readonly id: string;
  readonly users: readonly string[];
  readonly wordings: readonly { readonly user: string; readonly content: DeltaLike }[];
}

/** Lists every user's open conflicts in the freeze dialog, because their passages are text that nobody wrote. */
export class ConflictReview {
  readonly element: HTMLElement;
  readonly #client: Client;
  readonly #liveDocument: LatticeDocument;
  readonly #list = createElement("ul", { className: "freeze-changes", tabIndex: 0, ariaLabel: "Open conflicts" });
  readonly #acceptance = createElement("input", { type: "checkbox" });
  #displayedIds: string[] = [];

  constructor(client: Client, liveDocument: LatticeDocument) {
    this.#client = client;
    this.#liveDocument = liveDocument;
    const label = createElement("label", {}, this.#acceptance, " Freeze these passages as they now read");
    this.element = createElement("div", { hidden: true }, this.#list, label);
  }

  /** Displays the open conflicts, and rejects unless the user has accepted each of them. Returns their IDs. */
  async requireAcceptance(): Promise<readonly string[]> {
    const conflicts = await this.#readConflicts();
    const getName =
      conflicts.length > 0 ? await readNameLookup(this.#client.getHistory(this.#liveDocument.id)) : String;
    const texts = new Map(this.#liveDocument.getConflicts().map(({ id, text }) => [id, text.trim()]));
    if (conflicts.some(({ id }) => !this.#displayedIds.includes(id))) this.#acceptance.checked = false;
    this.#displayedIds = conflicts.map(({ id }) => id);
    this.#list.replaceChildren(
      ...conflicts.map((conflict) => renderConflict(conflict, texts.get(conflict.id), getName)),
    );
    this.element.hidden = conflicts.length === 0;
    if (conflicts.length > 0 && !this.#acceptance.checked) {
      throw new Error("Not frozen: conflicting changes are unresolved. Ask their authors to choose a wording.");
    }
    return this.#displayedIds;
  }

  async #readConflicts(): Promise<StoredConflict[]> {
    const path = `/v1/documents/${this.#liveDocument.id}/conflicts?all=true`;
    return (await this.#client.requestJson<{ conflicts: StoredConflict[] }>(path)).conflicts;
  }
}

function renderConflict(
  { users, wordings }: StoredConflict,
  passage: string | undefined,
  getName: (user: string) => string,
): HTMLElement {
  const descriptions = wordings.map(({ user, content }) => {
    const text = getInsertedText([new Delta([...content.ops])]);
    return `${getName(user)} ${text === "" ? "deleted it" : `wrote “${text.trim()}”`}`;
  });
  descriptions.sort();
  if (wordings.length === 0) descriptions.push(describeUsers(users.map(getName)));
  if (passage) descriptions.push(`it now reads “${passage}”`);
  return createElement("li", {}, descriptions.join("; "));
}
