package dev.lattice.testkit;

import dev.lattice.protocol.codec.ByteWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Feeds a decoder seeded corruptions of a valid input. */
public final class MutationFuzzer {
    private static final int ITERATION_COUNT = 10_000;

    private MutationFuzzer() {}

    /** Fails if {@code decoder} throws anything but one of {@code allowedTypes}, or if it rejects nothing. */
    public static void fuzzDecoder(
            byte[] validInput, Consumer<byte[]> decoder, List<Class<? extends RuntimeException>> allowedTypes) {
        decoder.accept(validInput);
        var random = new SplittableRandom(1);
        int rejectionCount = 0;
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            byte[] input = validInput;
            for (int count = random.nextInt(1, 4); count > 0 && input.length > 0; count--) {
                input = mutateInput(input, random);
            }
            try {
                decoder.accept(input);
            } catch (RuntimeException | OutOfMemoryError | StackOverflowError failure) {
                if (allowedTypes.stream().noneMatch(type -> type.isInstance(failure))) {
                    throw new AssertionError(
                            "Unexpected failure on input=" + HexFormat.of().formatHex(input), failure);
                }
                rejectionCount++;
            }
        }
        if (rejectionCount == 0) {
            throw new AssertionError("The decoder accepted all " + ITERATION_COUNT + " mutated inputs");
        }
    }

    /** Replaces one byte with a random byte, a huge varint or nothing, or truncates the input there. */
    private static byte[] mutateInput(byte[] input, SplittableRandom random) {
        int index = random.nextInt(input.length);
        ByteWriter output = new ByteWriter().writeRaw(input, 0, index);
        switch (random.nextInt(8)) {
            case 0 -> {
                return output.toByteArray();
            }
            case 1 -> output.writeVarint(Integer.MAX_VALUE - random.nextInt(16));
            case 2 -> output.writeVarint(Long.MAX_VALUE >>> random.nextInt(63));
            case 3 -> {}
            default -> output.writeByte(random.nextInt());
        }
        return output.writeRaw(input, index + 1, input.length - index - 1).toByteArray();
    }
}
