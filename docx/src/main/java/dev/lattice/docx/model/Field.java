package dev.lattice.docx.model;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The instruction of a field, such as {@code REF _Ref1 \r}.
 *
 * @param type in upper case
 * @param arguments with the switches, and without quotation marks
 */
public record Field(String type, List<String> arguments) {
    /** The fields that an export writes again if their result is unchanged. They read nothing outside the document, nor the clock. */
    public static final Set<String> PAGE_AND_SEQUENCE_TYPES =
            Set.of("PAGE", "PAGEREF", "NUMPAGES", "SECTIONPAGES", "SEQ");

    public String formatInstruction() {
        return arguments.stream()
                .map(argument -> argument.matches("\\\\.|\\w+") ? " " + argument : " \"" + argument + "\"")
                .collect(Collectors.joining("", type, ""));
    }

    /** Returns the argument that follows {@code switchName}. */
    public Optional<String> findSwitchValue(String switchName) {
        int index = arguments.indexOf(switchName);
        return index >= 0 && index + 1 < arguments.size() ? Optional.of(arguments.get(index + 1)) : Optional.empty();
    }

    /** Returns the first argument that is neither a switch nor the value of one of {@code valueSwitches}. */
    public Optional<String> findOperand(String... valueSwitches) {
        for (int index = 0; index < arguments.size(); index++) {
            String argument = arguments.get(index);
            if (argument.length() != 2 || !argument.startsWith("\\")) {
                return Optional.of(argument);
            }
            if (List.of(valueSwitches).contains(argument)) {
                index++;
            }
        }
        return Optional.empty();
    }
}
