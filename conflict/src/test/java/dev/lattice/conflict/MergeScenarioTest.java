package dev.lattice.conflict;

import static dev.lattice.conflict.Scenario.CLAUSE;
import static dev.lattice.conflict.Scenario.CONTRACT;

import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Concurrent inserts, deletions and formats. */
class MergeScenarioTest {
    @TestFactory
    Stream<DynamicTest> marksTheExpectedText() {
        return Stream.of(
                new Scenario(
                                "they change an amount and its currency",
                                "Pay 1 000 000 USD.\n",
                                s -> s.replace(s.a, "1", "2").replace(s.b, "USD", "EUR"))
                        .expect("Pay [2 000 000 EUR]. (a='2 000 000 USD' b='1 000 000 EUR')"),
                new Scenario(
                                "they change a currency symbol and its amount",
                                "Is $250 now\n",
                                s -> s.replace(s.a, "$", "€").replace(s.b, "250{}", "0"))
                        .expect("Is [€2500] now (a='€250' b='$2500')"),
                new Scenario(
                                "both replace a number",
                                CONTRACT,
                                s -> s.replace(s.a, "250", "300").replace(s.b, "250", "500"))
                        .expect(
                                "One|Buyer shall not pay [300500] USD|Two|End (a='300' b='500')",
                                "One|Buyer shall not pay [500300] USD|Two|End (a='300' b='500')"),
                new Scenario("both retype a number while online", CONTRACT, s -> s.type("250", "300", "250", "500"))
                        .expect(
                                "One|Buyer shall not pay [300500] USD|Two|End (a='300' b='500')",
                                "One|Buyer shall not pay [500300] USD|Two|End (a='300' b='500')"),
                new Scenario(
                                "one shortens a number that the other replaces",
                                "USD 2500 net\n",
                                s -> s.replace(s.a, "250{0}", "").replace(s.b, "2500", "3000"))
                        .expect("USD [3000] net (a='250' b='3000')"),
                new Scenario(
                                "they change groups of one number",
                                "pay 1 000 000 now\n",
                                s -> s.replace(s.a, "1", "2").replace(s.b, "000 {000}", "500"))
                        .expect("pay [2 000 500] now (a='2 000 000' b='1 000 500')"),
                new Scenario(
                                "they change one ideographic number",
                                "请支付一百五十元整\n",
                                s -> s.replace(s.a, "一", "二").replace(s.b, "十{}", "五"))
                        .expect("请支付[二百五十五]元整 (a='二百五十' b='一百五十五')"),
                new Scenario(
                                "they change distant ideographs",
                                "请支付一百五十元整\n",
                                s -> s.replace(s.a, "请", "须").replace(s.b, "整{}", "。"))
                        .expect("须支付一百五十元整。"),
                new Scenario(
                                "they replace adjacent words",
                                "for 24 months now\n",
                                s -> s.replace(s.a, "24", "12").replace(s.b, "months", "weeks"))
                        .expect("for [12 weeks] now (a='12 months' b='24 weeks')"),
                new Scenario(
                                "they add words on both sides of one",
                                CONTRACT,
                                s -> s.replace(s.a, "{}USD", "net ").replace(s.b, "USD{}", "s"))
                        .expect("One|Buyer shall not pay 250 net USDs|Two|End"),
                new Scenario(
                                "one types in a deleted clause",
                                CONTRACT,
                                s -> s.replace(s.a, CLAUSE, "").replace(s.b, "{}pay", "ever "))
                        .expect("One|[ever Two]|End (a='Two' b='Buyer shall not ever pay 250 USD|Two')"),
                new Scenario(
                                "one appends to a deleted clause",
                                CONTRACT,
                                s -> s.replace(s.a, CLAUSE, "").replace(s.b, "USD{}", " net"))
                        .expect("One|[ netTwo]|End (a='Two' b='Buyer shall not pay 250 USD net|Two')"),
                new Scenario(
                                "one extends a replaced word",
                                "is valid now\n",
                                s -> s.replace(s.a, "{}valid", "in").replace(s.b, "valid", "binding"))
                        .expect(
                                "is [inbinding] now (a='invalid' b='binding')",
                                "is [bindingin] now (a='invalid' b='binding')"),
                new Scenario(
                                "both add a digit",
                                CONTRACT,
                                s -> s.replace(s.a, "250{}", "0").replace(s.b, "250{}", "0"))
                        .expect("One|Buyer shall not pay [25000] USD|Two|End (a='2500' b='2500')"),
                new Scenario("they type a prefix and a suffix", CONTRACT, s -> s.type("{}USD", "re", "USD{}", "s"))
                        .expect("One|Buyer shall not pay 250 [reUSDs]|Two|End (a='reUSD' b='USDs')"),
                new Scenario(
                                "one types in a removed empty line",
                                "One\n\nTwo\n",
                                s -> s.replace(s.a, "One\n{\n}", "").replace(s.b, "One\n{}", "Text"))
                        .expect("One|[TextTwo] (a='Two' b='Text|Two')"),
                new Scenario(
                                "one adds a line at a join",
                                "One\nTwo\n",
                                s -> s.replace(s.a, "\n", "").replace(s.b, "{}Two", "New\n"))
                        .expect("[OneNew|Two] (a='OneTwo' b='One|New|Two')"),
                new Scenario(
                                "each deletes a part of a word",
                                CONTRACT,
                                s -> s.replace(s.a, "25{0}", "").replace(s.b, "{2}50", ""))
                        .expect("One|Buyer shall not pay [5] USD|Two|End (a='25' b='50')"),
                new Scenario(
                                "one replaces a clause in which the other deletes",
                                CONTRACT,
                                s -> s.replace(s.h, CLAUSE, "Seller shall not pay\n")
                                        .replace(s.b, "not ", ""))
                        .expect(
                                "One|[Seller shall not pay|]Two|End (b='Buyer shall pay 250 USD|' h='Seller shall not pay|')"),
                new Scenario(
                                "both insert at one index while offline",
                                CONTRACT,
                                s -> s.replace(s.a, "{}pay", "ever ").replace(s.b, "{}pay", "also "))
                        .expect(
                                "One|Buyer shall not [ever also ]pay 250 USD|Two|End (a='ever ' b='also ')",
                                "One|Buyer shall not [also ever ]pay 250 USD|Two|End (a='ever ' b='also ')"),
                new Scenario(
                                "both type separate words at one index",
                                CONTRACT,
                                s -> s.type("{}pay", "ever ", "{}pay", "also "))
                        .expect(
                                "One|Buyer shall not ever also pay 250 USD|Two|End",
                                "One|Buyer shall not also ever pay 250 USD|Two|End"),
                new Scenario(
                                "both append sentences and correct them",
                                "It ends.\n",
                                s -> s.type("ends.{}", " Fes\bes apply.", "ends.{}", " Tax si\b\bis due."))
                        .expect("It ends. Fees apply. Tax is due.", "It ends. Tax is due. Fees apply."),
                new Scenario(
                                "both type numbers at one index",
                                "Fees: 250\n",
                                s -> s.type("{}250", "19\b0, ", "{}250", "75, "))
                        .expect("Fees: 10, 75, 250", "Fees: 75, 10, 250"),
                new Scenario("their typed words stay fused", CONTRACT, s -> s.type("{}pay", "re", "{}pay", "pre"))
                        .expect(
                                "One|Buyer shall not [reprepay] 250 USD|Two|End (a='repay' b='prepay')",
                                "One|Buyer shall not [prerepay] 250 USD|Two|End (a='repay' b='prepay')"),
                new Scenario(
                                "both type clauses at one index",
                                CONTRACT,
                                s -> s.type("Two{}", "\n4. Fees", "Two{}", "\n5. Term"))
                        .expect(
                                "One|Buyer shall not pay 250 USD|Two|4. Fees|5. Term|End",
                                "One|Buyer shall not pay 250 USD|Two|5. Term|4. Fees|End"),
                new Scenario(
                                "both paste clauses at one index",
                                CONTRACT,
                                s -> s.replace(s.a, "{}Two", "First\n").replace(s.b, "{}Two", "Second\n"))
                        .expect(
                                "One|Buyer shall not pay 250 USD|First|Second|Two|End",
                                "One|Buyer shall not pay 250 USD|Second|First|Two|End"),
                new Scenario(
                                "one types in struck text",
                                CONTRACT,
                                s -> s.strike(s.a, "shall not pay").replace(s.b, "{}pay", "ever "))
                        .expect("One|Buyer shall not [ever ]pay 250 USD|Two|End (a='' b='ever ')"),
                new Scenario(
                                "one types beside struck text",
                                CONTRACT,
                                s -> s.strike(s.a, "not").replace(s.b, "not{}", " yet"))
                        .expect("One|Buyer shall not yet pay 250 USD|Two|End"),
                new Scenario(
                                "one adds a clause before a deleted one",
                                CONTRACT,
                                s -> s.replace(s.a, CLAUSE, "").replace(s.b, "{}Buyer", "New\n"))
                        .expect("One|New|Two|End"),
                new Scenario(
                                "one types after a deleted clause",
                                CONTRACT,
                                s -> s.replace(s.a, CLAUSE, "").replace(s.b, "{}Two", "Part "))
                        .expect("One|Part Two|End"),
                new Scenario(
                                "one deletes a word of a deleted clause",
                                CONTRACT,
                                s -> s.replace(s.a, CLAUSE, "").replace(s.b, "not ", ""))
                        .expect("One|Two|End"),
                new Scenario(
                                "one appends where the other presses Enter",
                                "Fees\n",
                                s -> s.replace(s.a, "Fees{}", "\nTerm").replace(s.b, "Fees{}", " and costs"))
                        .expect("Fees[|Term and costs] (a='|Term' b=' and costs')", "Fees and costs|Term"),
                new Scenario(
                                "a third user changes a wording",
                                CONTRACT,
                                s -> s.replace(s.a, "250", "not over 300")
                                        .replace(s.b, "250", "500")
                                        .save()
                                        .replace(s.h, "{not }over", ""))
                        .expect(
                                "One|Buyer shall not pay [over 300500] USD|Two|End (b='500')",
                                "One|Buyer shall not pay [500over 300] USD|Two|End (b='500')"),
                new Scenario(
                                "one types before the period of a deleted line",
                                "Fees\nHe pays.\nTerm\n",
                                s -> s.replace(s.a, "pays{}", " cash").replace(s.b, "He pays.\n", ""))
                        .expect("Fees|[ cashTerm] (a='He pays cash.|Term' b='Term')"),
                new Scenario(
                                "both type before one period and correct it",
                                "He pays.\n",
                                s -> s.type("pays{}", " unlx\bess waived", "pays{}", " SAVE FI\bOR FRAUD"))
                        .expect("He pays unless waived SAVE FOR FRAUD.", "He pays SAVE FOR FRAUD unless waived."),
                new Scenario(
                                "one shortens a number that the other retypes key by key",
                                "USD 2500 net\n",
                                s -> s.replace(s.a, "250{0}", "").typeAlone(s.b, "2500", "three thousand"))
                        .expect("USD [three thousand] net (a='250' b='three thousand')"),
                new Scenario(
                                "one types words where the other types a new line",
                                "Fees\n",
                                s -> s.type("Fees{}", "\nTerm", "Fees{}", " and costs"))
                        .expect("Fees[|Term and costs] (a='|Term' b=' and costs')", "Fees and costs|Term"),
                new Scenario("both type ideographs at one index", "合同。\n", s -> s.type("合同{}", "买方", "合同{}", "甲乙"))
                        .expect("合同买方甲乙。", "合同甲乙买方。"),
                new Scenario(
                                "one extends a struck word",
                                CONTRACT,
                                s -> s.strike(s.a, "not").replace(s.b, "{}not", "can"))
                        .expect("One|Buyer shall [cannot] pay 250 USD|Two|End (a='not' b='cannot')"));
    }
}
