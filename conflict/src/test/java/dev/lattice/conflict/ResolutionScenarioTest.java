package dev.lattice.conflict;

import static dev.lattice.conflict.Scenario.CONTRACT;

import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Conflicts that are chosen, kept, retyped or moved. */
class ResolutionScenarioTest {
    @TestFactory
    Stream<DynamicTest> marksTheExpectedText() {
        return Stream.of(
                new Scenario(
                                "a conflict is moved",
                                CONTRACT,
                                s -> s.mergeAmounts()
                                        .cut(s.a, "Buyer shall not pay " + s.getMergedAmount() + " USD\n")
                                        .paste(s.a, "{}End"))
                        .expect(
                                "One|Two|Buyer shall not pay [300500] USD|End (a='300' b='500')",
                                "One|Two|Buyer shall not pay [500300] USD|End (a='300' b='500')"),
                new Scenario(
                                "a conflict is retyped",
                                CONTRACT,
                                s -> s.mergeAmounts().replace(s.a, s.getMergedAmount(), "400"))
                        .expect("One|Buyer shall not pay 400 USD|Two|End"),
                new Scenario(
                                "a part is cut and pasted after the rest is retyped",
                                CONTRACT,
                                s -> s.mergeAmounts()
                                        .cut(s.a, "300")
                                        .replace(s.a, "500", "400")
                                        .save()
                                        .paste(s.a, "End{}"))
                        .expect("One|Buyer shall not pay 400 USD|Two|[End300] (b='End')"),
                new Scenario(
                                "a conflict is kept",
                                CONTRACT,
                                s -> s.mergeAmounts().keep(s.a))
                        .expect(
                                "One|Buyer shall not pay 300500 USD|Two|End",
                                "One|Buyer shall not pay 500300 USD|Two|End"),
                new Scenario(
                                "a wording is chosen",
                                CONTRACT,
                                s -> s.mergeAmounts().choose(s.a, "300"))
                        .expect("One|Buyer shall not pay 300 USD|Two|End"),
                new Scenario(
                                "both choices are undone",
                                CONTRACT,
                                s -> s.mergeAmounts()
                                        .choose(s.a, "500")
                                        .save()
                                        .undo(s.a)
                                        .save()
                                        .choose(s.a, "300")
                                        .save()
                                        .undo(s.a))
                        .expect(
                                "One|Buyer shall not pay [300500] USD|Two|End (a='300' b='500')",
                                "One|Buyer shall not pay [500300] USD|Two|End (a='300' b='500')"),
                new Scenario(
                                "both choose one wording",
                                CONTRACT,
                                s -> s.mergeAmounts().choose(s.a, "300").choose(s.b, "300"))
                        .expect("One|Buyer shall not pay 300 USD|Two|End"),
                new Scenario(
                                "they choose different wordings",
                                CONTRACT,
                                s -> s.mergeAmounts().choose(s.a, "300").choose(s.b, "500"))
                        .expect("One|Buyer shall not pay[  ]USD|Two|End (a=' 300 ' b=' 500 ')"),
                new Scenario(
                                "both choose a wording that inserts",
                                "is valid now\n",
                                s -> s.replace(s.a, "{}valid", "in")
                                        .replace(s.b, "valid", "binding")
                                        .save()
                                        .choose(s.a, "invalid")
                                        .choose(s.b, "invalid"))
                        .expect("is invalid now"),
                new Scenario(
                                "one strikes the clause during a choice",
                                CONTRACT,
                                s -> s.mergeAmounts()
                                        .strike(s.b, "pay " + s.getMergedAmount())
                                        .choose(s.a, "300"))
                        .expect("One|Buyer shall not pay 300 USD|Two|End"),
                new Scenario(
                                "a dismissal arrives after another collision",
                                CONTRACT,
                                s -> s.mergeAmounts()
                                        .keep(s.a)
                                        .replace(s.b, "pay {}", "7")
                                        .replace(s.h, "{} USD", "9"))
                        .expect(
                                "One|Buyer shall not pay [73005009] USD|Two|End (b='7300500' h='3005009')",
                                "One|Buyer shall not pay [75003009] USD|Two|End (a='300' b='7500300' h='5003009')"),
                new Scenario(
                                "their choices are nested",
                                "It shall pay\n",
                                s -> s.replace(s.a, "shall", "must not")
                                        .replace(s.b, "shall", "must")
                                        .save()
                                        .choose(s.a, "must")
                                        .choose(s.b, "must not"))
                        .expect("It [must] pay (a='must' b='must not')", "It[  ]pay (a=' must ' b=' must not ')"),
                new Scenario(
                                "a choice is undone while offline",
                                CONTRACT,
                                s -> s.mergeAmounts().choose(s.a, "300").undo(s.a))
                        .expect(
                                "One|Buyer shall not pay [300500] USD|Two|End (a='300' b='500')",
                                "One|Buyer shall not pay [500300] USD|Two|End (a='300' b='500')"));
    }
}
