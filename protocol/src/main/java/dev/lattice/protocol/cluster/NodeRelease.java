package dev.lattice.protocol.cluster;

import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.Objects;

/** The release that a node runs, and the highest {@link FeatureLevel} that it supports. */
public record NodeRelease(String version, int maxFeatureLevel) implements Encodable {
    /** The release of a node that reports none. */
    public static final NodeRelease INITIAL = new NodeRelease("0.1.0", FeatureLevel.INITIAL);

    /** The release of this process. Only the packaged jar has a version. */
    public static final NodeRelease CURRENT = new NodeRelease(
            Objects.requireNonNullElse(NodeRelease.class.getPackage().getImplementationVersion(), "development"),
            FeatureLevel.HIGHEST);

    public static NodeRelease readFrom(ByteReader reader) {
        return new NodeRelease(reader.readString(), reader.readVarint32());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(version).writeVarint(maxFeatureLevel);
    }
}
