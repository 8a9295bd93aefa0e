package dev.lattice.loadgen.workload;

final class Ranges {
    private Ranges() {}

    static void require(String parameter, double value, double minimum, double maximum) {
        if (!(value >= minimum && value <= maximum)) {
            throw new IllegalArgumentException("%s=%s must be between %s and %s"
                    .formatted(parameter, format(value), format(minimum), format(maximum)));
        }
    }

    private static String format(double value) {
        return value == Math.rint(value) ? Long.toString((long) value) : Double.toString(value);
    }
}
