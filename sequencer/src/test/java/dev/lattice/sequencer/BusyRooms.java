package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayMessage;
import java.util.SplittableRandom;

/** Rooms on one owner, in each of which ten typists press 100 keys a second near each other, and paste without a declaration. */
final class BusyRooms {
    static final int ROOM_COUNT = 8;
    static final int KEYS_PER_SECOND = 100;

    private static final int TYPIST_COUNT = 10;
    private static final String TEXT =
            "The supplier shall deliver the goods within thirty days of each order.\n".repeat(40);

    final SequencerFixture node;
    private final int[] subscriptionIds = new int[ROOM_COUNT];
    private final SplittableRandom random = new SplittableRandom(1);
    private int keyCount;

    BusyRooms(SequencerSettings settings) {
        node = new SequencerFixture(1, settings);
        node.clusterLevel.raiseTo(5);
        for (int room = 0; room < ROOM_COUNT; room++) {
            node.gateway.createDocument("room-" + room, TEXT);
            subscriptionIds[room] = node.gateway.subscribe("room-" + room).subscriptionId();
        }
    }

    /** Types for 100 s, with the budgets of the JVM's heap. */
    public static void main(String[] arguments) {
        var rooms = new BusyRooms(
                SequencerSettings.DEFAULT.withCacheBytes(Runtime.getRuntime().maxMemory() * 3 / 8));
        rooms.typeKeys(100);
        rooms.assertConflicts();
    }

    void typeKeys(int seconds) {
        for (int count = 0; count < seconds * KEYS_PER_SECOND; count++, keyCount++) {
            long baseSeq = Math.max(1, keyCount - 3);
            byte[] declaration = Declaration.createPlain(baseSeq, Math.max(1, baseSeq - KEYS_PER_SECOND), null)
                    .encode();
            String user = "user-" + keyCount % TYPIST_COUNT;
            for (int subscriptionId : subscriptionIds) {
                boolean isPaste = random.nextInt(100) == 0;
                // Each typist has a clause of its own, and sometimes types in that of another.
                int typist = random.nextInt(50) == 0 ? random.nextInt(TYPIST_COUNT) : keyCount % TYPIST_COUNT;
                String text = isPaste ? "within ten days " : random.nextInt(5) == 0 ? " " : "e";
                node.gateway.sendMessage(new GatewayMessage.Submit(
                        subscriptionId,
                        1,
                        user,
                        user,
                        1 + keyCount / TYPIST_COUNT,
                        baseSeq,
                        1,
                        DeltaCodec.encode(
                                Delta.insertAt(typist * (TEXT.length() + (int) baseSeq) / TYPIST_COUNT, text)),
                        false,
                        Originals.NONE,
                        "",
                        isPaste ? new byte[0] : declaration,
                        false));
            }
            node.runForMillis(1000 / KEYS_PER_SECOND);
            node.gateway.messages.clear();
        }
    }

    /** Requires that every key was saved and checked, and that every room has conflicts. */
    void assertConflicts() {
        node.runForMillis(100);
        for (int room = 0; room < ROOM_COUNT; room++) {
            var list = (DocumentResponse.Conflicts)
                    node.gateway.call("room-" + room, new DocumentRequest.ListConflicts(""));
            assertThat(list.seq()).isEqualTo(1 + keyCount);
            assertThat(list.conflicts()).isNotEmpty();
        }
    }
}
