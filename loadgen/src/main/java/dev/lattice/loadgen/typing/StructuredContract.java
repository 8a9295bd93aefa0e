package dev.lattice.loadgen.typing;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Schema;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Generates the clauses of {@link ContractText} with cross-references and tables. */
public final class StructuredContract {
    /** 300,000 characters then have about 410 references and 30 tables. */
    private static final int CLAUSES_PER_REFERENCE = 2;

    private static final int CLAUSES_PER_TABLE = 28;

    /** The first table and the first references are on a browser's first screen. */
    private static final int FIRST_TABLE_CLAUSE_INDEX = 3;

    private static final int ROW_COUNT = 6;
    private static final int COLUMN_COUNT = 3;
    private static final int CHARACTERS_PER_BOOKMARK = 800;

    private StructuredContract() {}

    /** Returns a document of at least {@code characters} code units, which ends with a whole clause or table. */
    public static Delta generateContent(String documentId, int characters) {
        var random = new SplittableRandom(documentId.hashCode()).split();
        int bookmarkCount = characters / CHARACTERS_PER_BOOKMARK + 1;
        var content = Delta.builder();
        int length = 0;
        for (int clauseIndex = 0; length < characters || clauseIndex < 2 * bookmarkCount; clauseIndex++) {
            length += appendText(content, ContractText.drawPassage(random, 20), Attributes.of("bold", true));
            int bodyLength = random.nextInt(60, 580);
            length += appendText(content, ContractText.drawPassage(random, bodyLength / 2), Attributes.NONE);
            Attributes clause = Attributes.of("block", "ordered");
            if (clauseIndex % CLAUSES_PER_REFERENCE == 0) {
                Attributes reference = Attributes.of("ref", "c" + 2 * random.nextInt(bookmarkCount));
                length += appendText(content, String.valueOf(Schema.OBJECT_CHARACTER), reference);
                clause = clause.withAll(Attributes.of("bookmark:c" + clauseIndex, true));
            }
            length += appendText(content, ContractText.drawPassage(random, bodyLength / 2), Attributes.NONE);
            length += appendText(
                    content, "\n", random.nextInt(4) == 0 ? clause : clause.withAll(Attributes.of("indent", 1)));
            if (clauseIndex % CLAUSES_PER_TABLE == FIRST_TABLE_CLAUSE_INDEX) {
                length += appendTable(content, random, "t" + clauseIndex);
            }
        }
        return content.build();
    }

    private static int appendTable(DeltaBuilder content, RandomGenerator random, String tableId) {
        int length = 0;
        for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
            for (int columnIndex = 0; columnIndex < COLUMN_COUNT; columnIndex++) {
                String path = tableId + "/r" + rowIndex + "/c" + columnIndex;
                length +=
                        appendText(content, ContractText.drawPassage(random, random.nextInt(10, 70)), Attributes.NONE);
                length += appendText(content, "\n", Attributes.of("cell", path));
            }
        }
        return length;
    }

    /** Returns the length of {@code text}. */
    private static int appendText(DeltaBuilder content, String text, Attributes attributes) {
        content.append(Component.insert(text, attributes));
        return text.length();
    }
}
