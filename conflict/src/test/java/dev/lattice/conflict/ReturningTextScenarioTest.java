package dev.lattice.conflict;

import static dev.lattice.conflict.Scenario.CLAUSE;
import static dev.lattice.conflict.Scenario.CONTRACT;

import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Moves, undos and restores beside concurrent edits. */
class ReturningTextScenarioTest {
    @TestFactory
    Stream<DynamicTest> marksTheExpectedText() {
        return Stream.of(
                new Scenario(
                                "one deletes in moved text",
                                CONTRACT,
                                s -> s.move(s.a, CLAUSE, "{}End").replace(s.b, "not ", ""))
                        .expect("One|Two|Buyer shall [not ]pay 250 USD|End (a='not ' b='')"),
                new Scenario(
                                "one replaces in moved text",
                                CONTRACT,
                                s -> s.move(s.a, CLAUSE, "{}End").replace(s.b, "250", "300"))
                        .expect("One|[300Two]|Buyer shall not pay [250] USD|End (a='Two') ()"),
                new Scenario(
                                "both move a clause",
                                CONTRACT,
                                s -> s.move(s.a, CLAUSE, "{}End").move(s.b, CLAUSE, "{}One"))
                        .expect(
                                "[Buyer shall not pay 250 USD|]One|Two|[Buyer shall not pay 250 USD|]End (a='' b='Buyer shall not pay 250 USD|') (a='Buyer shall not pay 250 USD|' b='')"),
                new Scenario(
                                "both move a clause to one index",
                                CONTRACT,
                                s -> s.move(s.a, CLAUSE, "{}End").move(s.b, CLAUSE, "{}End"))
                        .expect("One|Two|Buyer shall not pay 250 USD|End"),
                new Scenario(
                                "one deletes in text that moves without a source",
                                CONTRACT,
                                s -> s.move(s.h, CLAUSE, "{}End").replace(s.b, "not ", ""))
                        .expect("One|[Two]|Buyer shall not pay 250 USD|XEnd (b='Buyer shall pay 250 USD|Two' h='Two')"),
                new Scenario(
                                "an undo meets a later change",
                                CONTRACT,
                                s -> s.replace(s.a, "250", "300")
                                        .save()
                                        .replace(s.b, "300", "400")
                                        .save()
                                        .undo(s.a))
                        .expect("One|Buyer shall not pay [250400] USD|Two|End (a='250' b='400')"),
                new Scenario(
                                "both undo one deletion at once",
                                CONTRACT,
                                s -> s.replace(s.a, "not ", "")
                                        .replace(s.b, "not ", "")
                                        .save()
                                        .undo(s.a)
                                        .undo(s.b))
                        .expect("One|Buyer shall not pay 250 USD|Two|End"),
                new Scenario(
                                "both undo one deletion in turn",
                                CONTRACT,
                                s -> s.replace(s.a, "not ", "")
                                        .replace(s.b, "not ", "")
                                        .save()
                                        .undo(s.a)
                                        .save()
                                        .undo(s.b))
                        .expect("One|Buyer shall not pay 250 USD|Two|End"),
                new Scenario(
                                "both undo nested deletions",
                                CONTRACT,
                                s -> s.replace(s.a, "not ", "")
                                        .replace(s.b, "shall not pay ", "")
                                        .save()
                                        .undo(s.a)
                                        .undo(s.b))
                        .expect("One|Buyer shall not pay 250 USD|Two|End"),
                new Scenario(
                                "one of two undoes a deletion",
                                CONTRACT,
                                s -> s.replace(s.a, "not ", "")
                                        .replace(s.b, "not ", "")
                                        .save()
                                        .undo(s.a))
                        .expect("One|Buyer shall [not ]pay 250 USD|Two|End (a='not ' b='')"),
                new Scenario(
                                "an undo follows a restore",
                                CONTRACT,
                                s -> s.replace(s.a, "not ", "")
                                        .save()
                                        .restore(s.b, 1)
                                        .save()
                                        .undo(s.a))
                        .expect("One|Buyer shall not pay 250 USD|Two|End"),
                new Scenario(
                                "both restore a version",
                                CONTRACT,
                                s -> s.replace(s.a, "250", "300")
                                        .save()
                                        .restore(s.a, 1)
                                        .restore(s.b, 1))
                        .expect("One|Buyer shall not pay 250 USD|Two|End"),
                new Scenario(
                                "one deletes and restores a clause in which the other deletes",
                                CONTRACT,
                                s -> s.replace(s.a, CLAUSE, "").undo(s.a).replace(s.b, "not ", ""))
                        .expect("One|Buyer shall [not ]pay 250 USD|Two|End (a='not ' b='')"),
                new Scenario(
                                "one strikes moved text",
                                CONTRACT,
                                s -> s.strike(s.a, "not").move(s.b, CLAUSE, "{}End"))
                        .expect("One|Two|Buyer shall [not] pay 250 USD|End ()"),
                new Scenario(
                                "that clause is pasted later",
                                CONTRACT,
                                s -> s.cut(s.a, CLAUSE)
                                        .replace(s.b, "not ", "")
                                        .save()
                                        .paste(s.a, "{}End"))
                        .expect("One|Two|Buyer shall [not ]pay 250 USD|End (b='')"),
                new Scenario(
                                "an undo follows a move of its text",
                                CONTRACT,
                                s -> s.replace(s.a, "250{}", "0")
                                        .save()
                                        .move(s.b, "Buyer shall not pay 2500 USD\n", "{}End")
                                        .save()
                                        .undo(s.a))
                        .expect("One|Two|Buyer shall not pay [2500] USD|End ()"),
                new Scenario(
                                "an undo of a move reverts a format",
                                CONTRACT,
                                s -> s.move(s.a, CLAUSE, "{}End")
                                        .save()
                                        .strike(s.b, "not")
                                        .save()
                                        .undo(s.a)
                                        .undo(s.a))
                        .expect("One|Buyer shall [not] pay 250 USD|Two|End ()"),
                new Scenario(
                                "one undoes a phrase in which the other has typed",
                                "It ends.\n",
                                s -> s.replace(s.a, "It {}", "shall pay and ")
                                        .save()
                                        .typeAlone(s.b, "shall {}", "never ")
                                        .save()
                                        .undo(s.a))
                        .expect("It [never ends]. (a='ends' b='shall never pay and ends')"),
                new Scenario(
                                "that undo is redone",
                                "It ends.\n",
                                s -> s.replace(s.a, "It {}", "shall pay and ")
                                        .save()
                                        .typeAlone(s.b, "shall {}", "never ")
                                        .save()
                                        .undo(s.a)
                                        .save()
                                        .redo(s.a))
                        .expect("It shall never pay and ends."),
                new Scenario(
                                "an undo restores text where the other has typed",
                                "It shall not be.\n",
                                s -> s.replace(s.a, "not ", "")
                                        .save()
                                        .typeAlone(s.b, "shall {}", "never ")
                                        .save()
                                        .undo(s.a))
                        .expect("It shall [not never be]. (a='not be' b='never be')"),
                new Scenario(
                                "an undo joins a word because the other has deleted a space",
                                CONTRACT,
                                s -> s.replace(s.a, "250", "")
                                        .save()
                                        .replace(s.b, "{ }USD", "")
                                        .save()
                                        .undo(s.a))
                        .expect("One|Buyer shall not pay [250USD]|Two|End (a='250USD' b='USD')"),
                new Scenario(
                                "an undo restores a part of a deleted word",
                                CONTRACT,
                                s -> s.replace(s.a, "25{0}", "")
                                        .save()
                                        .replace(s.b, "25", "")
                                        .save()
                                        .undo(s.a))
                        .expect("One|Buyer shall not pay [0] USD|Two|End (a='0' b='')"),
                new Scenario(
                                "an undo of a replacement follows a restore",
                                CONTRACT,
                                s -> s.replace(s.a, "not pay", "owe")
                                        .save()
                                        .restore(s.b, 1)
                                        .save()
                                        .undo(s.a))
                        .expect("One|Buyer shall not pay 250 USD|Two|End"));
    }
}
