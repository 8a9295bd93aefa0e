package dev.lattice.sequencer.admin;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/**
 * The result of {@link AdminRequest.FollowLog}.
 *
 * @param timeMillis what the node would have stamped on an entry when the request arrived, or {@link #NO_TIME}
 * @param isImporting whether creations may soon wait for the next request
 */
public record LogAnswer(List<LogPage> pages, long timeMillis, boolean isImporting) implements Encodable {
    /** Release 0.5.0 sends no time. */
    public static final long NO_TIME = 0;

    public static LogAnswer readFrom(ByteReader reader) {
        return new LogAnswer(
                reader.readList(LogPage::readFrom),
                reader.hasRemaining() ? reader.readVarint() : NO_TIME,
                reader.hasRemaining() && reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(pages, (target, page) -> page.writeTo(target))
                .writeVarint(timeMillis)
                .writeBoolean(isImporting);
    }
}
