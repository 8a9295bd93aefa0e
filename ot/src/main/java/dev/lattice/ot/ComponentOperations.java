package dev.lattice.ot;

/** Composition and transformation of deltas of any shape, with the results of the npm package quill-delta. */
final class ComponentOperations {
    private ComponentOperations() {}

    static Delta compose(Delta earlierDelta, Delta laterDelta) {
        var earlier = new Cursor(earlierDelta);
        var later = new Cursor(laterDelta);
        var result = new DeltaBuilder();
        while (earlier.hasNext() || later.hasNext()) {
            if (later.component.isInsert()) {
                result.append(later.component);
                later.advance(later.remainingLength);
            } else if (earlier.component.isDelete()) {
                result.delete(earlier.remainingLength);
                earlier.advance(earlier.remainingLength);
            } else {
                int length = Math.min(earlier.remainingLength, later.remainingLength);
                if (later.component.isRetain()) {
                    boolean isRetain = earlier.component.isRetain();
                    Attributes attributes =
                            earlier.component.attributes().compose(later.component.attributes(), isRetain);
                    if (isRetain) {
                        result.retain(length, attributes);
                    } else {
                        result.insert(earlier.getText(length), attributes);
                    }
                } else if (earlier.component.isRetain()) {
                    result.delete(length);
                }
                earlier.advance(length);
                later.advance(length);
            }
        }
        return result.build();
    }

    static Delta transform(
            Delta appliedDelta, Delta otherDelta, boolean appliedInsertsFirst, boolean appliedAttributesWin) {
        var applied = new Cursor(appliedDelta);
        var other = new Cursor(otherDelta);
        var result = new DeltaBuilder();
        // After the last component of otherDelta only a trailing retain could follow.
        while (other.hasNext()) {
            if (applied.component.isInsert() && (appliedInsertsFirst || !other.component.isInsert())) {
                result.retain(applied.remainingLength);
                applied.advance(applied.remainingLength);
            } else if (other.component.isInsert()) {
                result.append(other.component);
                other.advance(other.remainingLength);
            } else {
                int length = Math.min(applied.remainingLength, other.remainingLength);
                if (applied.component.isRetain() && other.component.isDelete()) {
                    result.delete(length);
                } else if (applied.component.isRetain()) {
                    Attributes attributes = other.component.attributes();
                    result.retain(
                            length,
                            appliedAttributesWin
                                    ? attributes.removeKeysOf(applied.component.attributes())
                                    : attributes);
                }
                applied.advance(length);
                other.advance(length);
            }
        }
        return result.build();
    }

    /** Reads a delta in parts. An unbounded plain retain follows its last component. */
    private static final class Cursor {
        private static final Component END = Component.retain(Integer.MAX_VALUE, Attributes.NONE);

        private final Delta delta;
        private int nextIndex;
        private Component component = END;
        private int remainingLength;

        Cursor(Delta delta) {
            this.delta = delta;
            advance(0);
        }

        boolean hasNext() {
            return component != END;
        }

        String getText(int length) {
            int offset = component.length() - remainingLength;
            return component.text().substring(offset, offset + length);
        }

        void advance(int length) {
            remainingLength -= length;
            if (remainingLength == 0) {
                component = nextIndex < delta.getComponentCount() ? delta.getComponent(nextIndex++) : END;
                remainingLength = component.length();
            }
        }
    }
}
