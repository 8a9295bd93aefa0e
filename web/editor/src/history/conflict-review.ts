import { type Client, type DeltaLike, getInsertedText, Delta, LatticeError } from "@lattice-docs/client";
import { createElement } from "../app/dom.js";

interface StoredConflict {
  readonly id: string;
  readonly wordings: readonly { readonly user: string; readonly content: DeltaLike }[];
}

/** Lists every user's open conflicts in the freeze dialog, because their passages are text that nobody wrote. */
export class ConflictReview {
  readonly element: HTMLElement;
  readonly #client: Client;
  readonly #documentId: string;
  readonly #list = createElement("ul", { className: "freeze-changes", tabIndex: 0, ariaLabel: "Open conflicts" });
  readonly #acceptance = createElement("input", { type: "checkbox" });
  #displayedIds: string[] = [];

  constructor(client: Client, documentId: string) {
    this.#client = client;
    this.#documentId = documentId;
    const label = createElement("label", {}, this.#acceptance, " Freeze these passages as they now read");
    this.element = createElement("div", { hidden: true }, this.#list, label);
  }

  /** Displays the open conflicts, and rejects unless the user has accepted each of them. */
  async requireAcceptance(): Promise<void> {
    const conflicts = await this.#readConflicts();
    if (conflicts.some(({ id }) => !this.#displayedIds.includes(id))) this.#acceptance.checked = false;
    this.#displayedIds = conflicts.map(({ id }) => id);
    this.#list.replaceChildren(...conflicts.map(renderConflict));
    this.element.hidden = conflicts.length === 0;
    if (conflicts.length > 0 && !this.#acceptance.checked) {
      throw new Error("Not frozen: conflicting changes are unresolved. Ask their authors to choose a wording.");
    }
  }

  async #readConflicts(): Promise<StoredConflict[]> {
    const path = `/v1/documents/${this.#documentId}/conflicts?all=true`;
    try {
      return (await this.#client.requestJson<{ conflicts: StoredConflict[] }>(path)).conflicts;
    } catch (error) {
      // A cluster below feature level 2 stores no conflicts.
      if (error instanceof LatticeError && error.code === "not_found") return [];
      throw error;
    }
  }
}

function renderConflict({ wordings }: StoredConflict): HTMLElement {
  const descriptions = wordings.map(({ user, content }) => {
    const text = getInsertedText([new Delta([...content.ops])]);
    return text === "" ? `${user} deleted it` : `${user} wrote “${text.trim()}”`;
  });
  return createElement("li", {}, descriptions.join("; "));
}
