import { Plugin } from "prosemirror-state";

/** Opens a link on Ctrl-click or Cmd-click. A browser follows links by itself only in read-only text. */
export function createLinkClickPlugin(): Plugin {
  return new Plugin({
    props: {
      handleClick(view, _position, { target, ctrlKey, metaKey }) {
        const anchor = target instanceof Element ? target.closest("a") : null;
        if (anchor === null || !view.editable || !(ctrlKey || metaKey)) return false;
        window.open(anchor.href, "_blank", "noopener,noreferrer");
        return true;
      },
    },
  });
}
