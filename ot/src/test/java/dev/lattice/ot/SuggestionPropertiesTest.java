package dev.lattice.ot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.ot.SuggestionResolver.Decision;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class SuggestionPropertiesTest {
    private static final int SEED_COUNT = 3000;
    private static final List<String> AUTHORS = List.of("ann", "bob", "sam");

    /** What a modified client might send, with IDs that the documents have. */
    private static final List<Attributes> FORGED_CHANGES = List.of(
            Attributes.of("ins", null),
            Attributes.of("ins", "s0:sam"),
            Attributes.of("ins", "s0:ann"),
            Attributes.of("del:s0", null),
            Attributes.of("del:s1", "sam"),
            Attributes.of("del:s9", "ann"),
            Attributes.of("format:s0", null),
            Attributes.of("format:s1", "sam\tbookmark:a\t\ttrue"),
            Attributes.of("format:s9", "sam\tbookmark:a\ttrue\t"),
            Attributes.of("format:s8", "sam\tbookmark:a\t\ttrue").with("bookmark:a", true),
            Attributes.of("format:s7", "sam\tbookmark:a\ttrue\t").with("bookmark:a", null),
            Attributes.of("format:s6", "sam\tins\ts0:sam\t"),
            Attributes.of("bookmark:a", true),
            Attributes.of("bookmark:a", null));

    @Test
    void acceptingGivesThePlainEditAndRejectingTheBase() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            var random = new RandomDeltas(seed);
            Document base = random.createDocument(30);
            Delta plain = random.createEdit(base, 6);
            Document suggested = applyEdit(base, new SuggestionTracker("a", "sam").trackEdit(plain, base));

            assertThat(resolve(suggested, Decision.WITHDRAW, id -> true).toDelta())
                    .as("seed=" + seed)
                    .isEqualTo(base.toDelta());
            Document accepted = resolve(suggested, Decision.ACCEPT, id -> true);
            Document expected = applyEdit(base, plain);
            assertThat(accepted.hasSuggestion()).isFalse();
            if (base.toDelta().toString().contains("cell=")) {
                assertThat(accepted.getText().replace("\n", ""))
                        .as("seed=" + seed)
                        .isEqualTo(expected.getText().replace("\n", ""));
            } else {
                if (plain.toString().contains("cell=")) {
                    deleteAddedNewlines(accepted, expected);
                }
                assertThat(accepted.toDelta()).as("seed=" + seed).isEqualTo(expected.toDelta());
            }
        }
    }

    @Test
    void overlappingSuggestionsPassTheRulesAndAreRejectedInAnyOrder() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            var random = new RandomDeltas(seed);
            Document base = random.createDocument(20);
            Document content = addSuggestions(random, base, 8);

            for (List<Suggestion> open = listSuggestions(content); !open.isEmpty(); open = listSuggestions(content)) {
                Suggestion suggestion = open.get(random.nextInt(open.size()));
                Delta withdrawal = new SuggestionResolver(Decision.WITHDRAW, suggestion.id()::equals)
                        .createEdit(content.toDelta().getComponents());
                SuggesterRules.validateEdit(withdrawal, content, suggestion.author());
                content = applyEdit(content, withdrawal);
            }

            assertThat(content.toDelta()).as("seed=" + seed).isEqualTo(base.toDelta());
        }
    }

    @Test
    void anEditorsRejectionsGiveTheBaseInAnyOrder() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            var random = new RandomDeltas(seed);
            Document base = random.createDocument(20);
            Document content = addSuggestions(random, base, 8);

            for (List<Suggestion> open = listSuggestions(content); !open.isEmpty(); open = listSuggestions(content)) {
                String id = open.get(random.nextInt(open.size())).id();
                content = resolve(content, Decision.REJECT, id::equals);
            }

            assertThat(content.toDelta()).as("seed=" + seed).isEqualTo(base.toDelta());
        }
    }

    @Test
    void noPermittedEditOutlastsTheRejectionOfItsAuthorsSuggestions() {
        int permittedCount = 0;
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            var random = new RandomDeltas(seed);
            Document content = addSuggestions(random, random.createDocument(6), 4);
            Predicate<String> isOwn = id -> id.endsWith(":sam");
            Delta expected = resolve(content, Decision.WITHDRAW, isOwn).toDelta();
            for (int attempt = 0; attempt < 30; attempt++) {
                Attributes change = FORGED_CHANGES.get(random.nextInt(FORGED_CHANGES.size()));
                DeltaBuilder edit = Delta.builder().retain(random.nextInt(content.getLength()));
                Delta forged = switch (random.nextInt(4)) {
                    case 0 -> random.createEdit(content, 2);
                    case 1 ->
                        edit.insert("x", Attributes.of("ins", "s9:sam").applyChange(change))
                                .build();
                    default -> edit.retain(1, change).build();
                };
                try {
                    SuggesterRules.validateEdit(forged, content, "sam");
                    content.apply(forged);
                    permittedCount++;
                } catch (InvalidDeltaException refusal) {
                    continue;
                }
                assertThat(resolve(content, Decision.WITHDRAW, isOwn).toDelta())
                        .as("seed=" + seed)
                        .isEqualTo(expected);
            }
        }
        assertThat(permittedCount).isGreaterThan(SEED_COUNT);
    }

    @Test
    void aFormatOfAnOwnInsertionStaysOpenWhenTheEarlierVersionIsAccepted() {
        Document inserted = Document.fromContent(Delta.builder()
                .insert("not", Attributes.of("ins", "a:sam"))
                .insert("\n")
                .build());
        Delta acceptance = new SuggestionResolver(Decision.ACCEPT, id -> true)
                .createEdit(inserted.toDelta().getComponents());
        for (Attributes format : List.of(Attributes.of("strike", true), Attributes.of("link", "https://example.com"))) {
            Delta plain = Delta.builder().retain(3, format).build();
            assertThatThrownBy(() -> SuggesterRules.validateEdit(plain, inserted, "sam"))
                    .hasMessageContaining("can only suggest");
            Delta tracked = new SuggestionTracker("b", "sam").trackEdit(plain, inserted);
            SuggesterRules.validateEdit(tracked, inserted, "sam");

            // The two edits change disjoint keys, so transformation leaves the acceptance unchanged.
            Document accepted = applyEdit(applyEdit(inserted, tracked), acceptance);

            assertThat(listSuggestions(accepted)).extracting(Suggestion::id).containsExactly("b:sam");
            assertThat(resolve(accepted, Decision.REJECT, id -> true).toDelta())
                    .isEqualTo(Document.fromText("not\n").toDelta());
        }
    }

    @Test
    void refusesASecondMarkForOneFormat() {
        Document content = Document.fromText("\n");
        content.apply(new SuggestionTracker("a", "sam")
                .trackEdit(Delta.builder().retain(1, Attributes.of("indent", 1)).build(), content));
        Attributes chained = Attributes.of("indent", 2).with("format:0", "sam\tindent\t1\t2");

        assertThatThrownBy(() -> SuggesterRules.validateEdit(
                        Delta.builder().retain(1, chained).build(), content, "sam"))
                .hasMessageContaining("can only suggest");
    }

    @Test
    void rejectsAReopenedFormatTogetherWithTheLaterOneThatIsBasedOnIt() {
        for (String laterId : List.of("a", "z")) {
            Attributes marks =
                    Attributes.of("format:m", "sam\tindent\t\t1").with("format:" + laterId, "sam\tindent\t1\t2");
            Document content = Document.fromContent(Delta.insertAt(0, "\n", marks.with("indent", 2)));
            Delta withdrawal = new SuggestionResolver(Decision.WITHDRAW, "m:sam"::equals)
                    .createEdit(content.toDelta().getComponents());

            SuggesterRules.validateEdit(withdrawal, content, "sam");
            assertThat(List.of(applyEdit(content, withdrawal), resolve(content, Decision.REJECT, id -> true)))
                    .extracting(Document::toDelta)
                    .containsOnly(Document.fromText("\n").toDelta());
        }
    }

    @Test
    void rejectingARowKeepsItsCellsSoThatOtherTextStaysInThem() {
        Attributes inserted = Attributes.of("ins", "a:sam");
        Document content = Document.fromContent(Delta.builder()
                .insert("new", inserted)
                .insert("5")
                .insert("\n", inserted.with("cell", "t/0/0"))
                .insert("100")
                .insert("\n", Attributes.of("cell", "t/1/0"))
                .insert("\n")
                .build());

        assertThat(resolve(content, Decision.REJECT, id -> true).getSlice(0, 3))
                .isEqualTo(Delta.builder()
                        .insert("5")
                        .insert("\n", Attributes.of("cell", "t/0/0").with("removed", "row"))
                        .insert("1")
                        .build());
    }

    /** A suggested cell starts on a line of its own, for which the tracker may add a newline that has no cell. */
    private static void deleteAddedNewlines(Document actual, Document expected) {
        for (int index = 0; index < Math.min(actual.getLength(), expected.getLength()); index++) {
            if (actual.getLength() > expected.getLength() && actual.getText().charAt(index) == '\n') {
                Component newline = actual.getSlice(index, index + 1).getComponent(0);
                boolean isExpected = expected.getText().charAt(index) == '\n'
                        && expected.getSlice(index, index + 1).getComponent(0).equals(newline);
                if (!isExpected && !newline.attributes().hasValue("cell")) {
                    actual.apply(Delta.deleteAt(index, 1));
                }
            }
        }
    }

    private static Document addSuggestions(RandomDeltas random, Document base, int count) {
        Document content = base.createSnapshot();
        for (int index = 0; index < count; index++) {
            String author = AUTHORS.get(random.nextInt(AUTHORS.size()));
            Delta tracked =
                    new SuggestionTracker("s" + index, author).trackEdit(random.createEdit(content, 4), content);
            SuggesterRules.validateEdit(tracked, content, author);
            content.apply(tracked);
        }
        return content;
    }

    private static List<Suggestion> listSuggestions(Document content) {
        return Suggestion.listSuggestions(content.toDelta().getComponents());
    }

    private static Document resolve(Document content, Decision decision, Predicate<String> isSelected) {
        return applyEdit(
                content,
                new SuggestionResolver(decision, isSelected)
                        .createEdit(content.toDelta().getComponents()));
    }

    private static Document applyEdit(Document content, Delta edit) {
        Document result = content.createSnapshot();
        result.apply(edit);
        return result;
    }
}
