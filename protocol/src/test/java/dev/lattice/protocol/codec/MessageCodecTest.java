package dev.lattice.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.CatalogRequest;
import dev.lattice.protocol.link.CatalogResponse;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTest {
    private static final int MUTATIONS_PER_MESSAGE = 20_000;

    record Sample(Encodable message, Function<ByteReader, @Nullable Object> decoder) {}

    /** Returns one message of every type, with a different value in each field. */
    static Stream<Sample> createSamples() {
        return Stream.of(
                        createSamples(ClientMessage.class, ClientMessage::readFrom),
                        createSamples(ServerMessage.class, ServerMessage::readFrom),
                        createSamples(GatewayMessage.class, GatewayMessage::readFrom),
                        createSamples(OwnerMessage.class, OwnerMessage::readFrom),
                        createSamples(CatalogRequest.class, CatalogRequest::readFrom),
                        createSamples(CatalogResponse.class, CatalogResponse::readFrom),
                        createSamples(DocumentRequest.class, DocumentRequest::readFrom),
                        createSamples(DocumentResponse.class, DocumentResponse::readFrom))
                .flatMap(Function.identity());
    }

    @ParameterizedTest
    @MethodSource("createSamples")
    void decodesWhatItEncodes(Sample sample) {
        assertThat(sample.decoder().apply(new ByteReader(sample.message().toBytes())))
                .usingRecursiveComparison()
                .isEqualTo(sample.message());
    }

    @ParameterizedTest
    @MethodSource("createSamples")
    void throwsOnlyMalformedDataExceptionOnMutatedBytes(Sample sample) {
        var random = new SplittableRandom(1);
        int rejectionCount = 0;
        for (int iteration = 0; iteration < MUTATIONS_PER_MESSAGE; iteration++) {
            byte[] bytes = sample.message().toBytes();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            try {
                var unused = sample.decoder().apply(new ByteReader(bytes));
            } catch (MalformedDataException exception) {
                rejectionCount++;
            }
        }
        assertThat(rejectionCount).isPositive();
    }

    @Property(seed = "1")
    void roundTripsVarints(@ForAll @LongRange(min = 0) long value) {
        byte[] bytes = new ByteWriter().writeVarint(value).toByteArray();

        assertThat(bytes).hasSize(ByteWriter.getVarintSize(value));
        assertThat(new ByteReader(bytes).readVarint()).isEqualTo(value);
    }

    @Test
    void acceptsReplacementCharacterButNotEncodedSurrogate() {
        assertThat(new ByteReader(new ByteWriter().writeString("\uFFFD").toByteArray()).readString())
                .isEqualTo("\uFFFD");
        assertThatThrownBy(() -> new ByteReader(HexFormat.of().parseHex("03eda0bd")).readString())
                .isInstanceOf(MalformedDataException.class);
    }

    private static Stream<Sample> createSamples(Class<?> messageType, Function<ByteReader, @Nullable Object> decoder) {
        return Arrays.stream(messageType.getPermittedSubclasses())
                .flatMap(type -> type.isSealed()
                        ? createSamples(type, decoder)
                        : Stream.of(new Sample((Encodable) createValue(type, 1), decoder)));
    }

    private static Object createValue(Type type, int fieldNumber) {
        if (type instanceof ParameterizedType map && map.getRawType().equals(Map.class)) {
            Type[] arguments = map.getActualTypeArguments();
            return Map.of(createValue(arguments[0], fieldNumber), createValue(arguments[1], 99));
        }
        if (type instanceof ParameterizedType list) {
            return List.of(
                    createValue(list.getActualTypeArguments()[0], fieldNumber),
                    createValue(list.getActualTypeArguments()[0], 99));
        }
        var valueClass = (Class<?>) type;
        if (valueClass.isRecord()) {
            var components = valueClass.getRecordComponents();
            try {
                return valueClass
                        .getDeclaredConstructor(Arrays.stream(components)
                                .map(component -> component.getType())
                                .toArray(Class<?>[]::new))
                        .newInstance(IntStream.range(0, components.length)
                                .mapToObj(index -> createValue(components[index].getGenericType(), index + 1))
                                .toArray());
            } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException(exception);
            }
        }
        if (valueClass.isInterface()) {
            return createValue(valueClass.getPermittedSubclasses()[0], fieldNumber);
        }
        if (valueClass.isEnum()) {
            return valueClass.getEnumConstants()[fieldNumber % valueClass.getEnumConstants().length];
        }
        return Objects.requireNonNull(Map.<Class<?>, Object>of(
                        int.class,
                        1000 * fieldNumber,
                        Integer.class,
                        1000 * fieldNumber,
                        long.class,
                        (long) fieldNumber << 40,
                        Long.class,
                        (long) fieldNumber << 40,
                        boolean.class,
                        fieldNumber % 2 == 0,
                        String.class,
                        "§" + fieldNumber,
                        byte[].class,
                        new byte[] {(byte) fieldNumber},
                        ByteChunks.class,
                        ByteChunks.wrap(new byte[] {(byte) fieldNumber}))
                .get(valueClass));
    }
}
