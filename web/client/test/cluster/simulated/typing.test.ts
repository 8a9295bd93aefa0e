import { describe, expect, it } from "vitest";
import { Delta } from "../../../src/delta/delta.js";
import { applyChange, parseEdit } from "../../support/conflict-pairs.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

/** Keys that an input method or an autocorrection then replaces by one character. */
const REPLACED_KEYS: Record<string, string> = {
  é: "´",
  è: "`",
  ê: "^",
  买: "mai",
  方: "fang",
  甲: "jia",
  乙: "yi",
  Á: "qzx",
};
const INTERVALS_MILLIS = [
  [100, 100],
  [200, 330],
  [330, 200],
  [90, 500],
  [500, 90],
] as const;

function expandKeys(text: string): (string | [number, string])[] {
  return Array.from(text).flatMap((character) => {
    const keys = REPLACED_KEYS[character];
    return keys === undefined ? [character] : [...Array.from(keys), [keys.length, character] as [number, string]];
  });
}

describe.for(INTERVALS_MILLIS)("two typists at one index, every %i and %i ms", ([aliceMillis, bobMillis]) => {
  it.for<[template: string, first: string, second: string, passage: string | null]>([
    ["Pay |250 now", "10, ", "75, ", null],
    ["Pay |250 now", "19<09<,y< ", "75, ", null],
    ["Pay |250 now", "10,", "75,", "250"],
    ["Pay 250| now", "0 USD", "0", "0"],
    ["Pay in |30 days.", "45 ", "60 ", null],
    ["Pay |it.", "anything else never", "solely ", "never"],
    ["Pay |it.", "anything else never ", "solely ", null],
    ["The buyer pays|.", " the unlw<ess waiced<<<ved by it", " the SAVR<E FOR FRUA<<AUD", null],
    ["It shall |pay", "so prompt <<ly ", "always ", null],
    ["It ends.|", " Fees apl<ply.", " Tax is deu<<ue.", null],
    ["Terms: |.", "买方", "甲乙", null],
    ["It shall |pay", "promptly ", "Álways ", null],
    ["It shall |pay", "un", "Á", "pay"],
    ["Le caf| est", "é", "è", "caf"],
  ])("in %j type %j and %j, which marks %j", async ([template, first, second, passage]) => {
    const scenario = await Scenario.open(`${template.replace("|", "")}\n`, { latencyMillis: 120 });
    const index = template.indexOf("|");
    await scenario.cluster.waitFor(
      Promise.all([
        scenario.typeKeys("alice", index, expandKeys(first), aliceMillis),
        scenario.typeKeys("bob", index, expandKeys(second), bobMillis),
      ]),
    );
    await scenario.expectMark(passage);
  });
});

it("marks the space between a typist's word and a key that was typed during a short disconnection", async () => {
  const scenario = await Scenario.open("Pay 25 now\n");
  scenario.alice.disconnect();
  applyChange(scenario.alice, "25[|0]");
  await scenario.cluster.waitFor(scenario.typeKeys("bob", 7, "USD "));
  await scenario.runSteps("alice reconnect");
  await scenario.expectMark("USD");
});

it("marks a key whose caret has left its word, which another user has cut and pasted during a run of Backspaces", async () => {
  const scenario = await Scenario.open("Pay 2500 now\nEnd\n");
  void scenario.typeKeys("bob", 8, "<<7", 400);
  await scenario.cluster.advanceTime(450);
  await scenario.runSteps(["alice cut [Pay 250 now\n]", "alice paste []End"]);
  await scenario.expectMark("7End");
});

it("marks a Backspace before the space that its user has just typed, if another user deletes the next word", async () => {
  const scenario = await Scenario.open("Pay  now\n", { latencyMillis: 10 });
  void scenario.typeKeys("alice", 4, "x");
  await scenario.cluster.advanceTime(100);
  await scenario.cluster.waitFor(scenario.typeKeys("bob", 4, "fees ", 400));
  await scenario.runSteps(["carol [x|]", "bob fee[s|]"]);
  await scenario.expectMark("fee");
});

it("marks the space between a typist's word and one character that an HTTP caller inserts", async () => {
  const scenario = await Scenario.open("Pay 25 now\n", { latencyMillis: 200 });
  void scenario.typeKeys("bob", 7, "USD ");
  await scenario.cluster.waitFor(scenario.cluster.submitEdit("script", "http", 1, new Delta().retain(6).insert("0")));
  await scenario.expectMark("USD");
});

it.for<[change: string, isKeystroke: boolean | undefined, passage: string | null]>([
  ["25[|000]", undefined, "USD"],
  ["2[5|000]", undefined, "USD"],
  ["25[|0]", false, "USD"],
  ["25[|0]", undefined, null],
  ["25[|𠀋]", undefined, null],
  ["25[|000]", true, null],
])(
  "%j after its user's keys with isKeystroke=%j, beside a typist's word, marks %j",
  async ([change, isKeystroke, passage]) => {
    const scenario = await Scenario.open("Pay  now\n", { latencyMillis: 200 });
    const { alice } = scenario;
    await scenario.cluster.waitFor(scenario.typeKeys("alice", 4, "25", 50));
    void alice.submit(parseEdit(alice.getText(), change), { isKeystroke });
    void scenario.typeKeys("bob", 5, "USD ");
    await scenario.expectMark(passage);
  },
);

it("marks a key beside another typist's unseen word that a third user deletes", async () => {
  const scenario = await Scenario.open("Pay now\n", { latencyMillis: 10 });
  await scenario.cluster.waitFor(scenario.typeKeys("bob", 4, "fee ", 50));
  await scenario.runSteps(["carol [fee |]", "alice fee [|s]"]);
  await scenario.expectMark("snow");
});

it("marks a key whose caret has followed its own typing to the end of a line that another user cuts and pastes", async () => {
  const scenario = await Scenario.open("Pay now\nEnd\n", { latencyMillis: 10 });
  void scenario.typeKeys("bob", 4, "a b", 300);
  await scenario.cluster.advanceTime(400);
  await scenario.runSteps(["alice cut [Pay a now\n]", "alice paste []End"]);
  await scenario.expectMark("bEnd");
});

async function typeWithDeadKeys(aliceMillis: number, bobMillis: number): Promise<void> {
  const scenario = await Scenario.open("Terms: .\n", { latencyMillis: 120 });
  void scenario.typeKeys("alice", 7, expandKeys("le délai prévu "), aliceMillis);
  void scenario.typeKeys("bob", 7, expandKeys("même après tout "), bobMillis);
  await scenario.runSteps([], []);
  await scenario.expectMark(null);
}

it.for([
  [200, 330],
  [330, 200],
  [500, 90],
  [100, 100],
  [90, 500],
] as const)("dead keys at one index, every %i and %i ms, are no conflict", ([first, second]) =>
  typeWithDeadKeys(first, second),
);

it.for([0, 30, 60, 90, 140])(
  "typing over one number is marked and announced, with bob starting %d ms later",
  async (delayMillis) => {
    const scenario = await Scenario.open("Pay 10 now.\n");
    const overlaps: string[] = [];
    for (const document of [scenario.alice, scenario.bob, scenario.carol]) {
      document.on("overlap", ({ user }) => overlaps.push(`${document.user} meets ${user}`));
    }
    void scenario.typeKeys("alice", 6, "<<15");
    await scenario.cluster.advanceTime(delayMillis);
    void scenario.typeKeys("bob", 6, "<<20");
    await scenario.expectMark("20");
    expect(new Set(overlaps)).toEqual(new Set(["alice meets bob", "bob meets alice"]));
  },
);

it.for<[text: string, index: number, keys: string, delayMillis: number, change: string, passage: string | null]>([
  ["Pay in 30 days.", 9, "<<44", 0, "[30 |]", "44"],
  ["Pay in 30 days.", 9, "<<44", 10, "[30 |]", "44"],
  ["Pay USD 2500 now.", 12, "<<<<44", 0, "[2500 |]", "44"],
  ["Pay USD 250,000 now.", 15, "<<<<<<<44", 600, "[250, |]", "44"],
  ["Pay in 30 days.", 9, "<<43", 410, "[ |]days", "43days"],
  ["Contoso pays.", 7, "<<<<<<<never", 0, "[|re]Contoso", "never"],
  ["Be liable.\nTerm", 9, " for any loss", 2150, "[Be liable for any lo.\n|]", "ssTerm"],
  ["Be liable.\nTerm", 9, " for any loss", 1750, "[Be liable for any .\n|]", "lossTerm"],
  ["Be liable.\nTerm", 9, " for any loss", 1550, "[Be liable for any.\n|]", "lossTerm"],
  ["", 0, "Pay teh fee within thirty days", 3000, "t[eh|he]", null],
])(
  "in %j at %i, typing %j while %i ms later another user makes %j marks %j",
  async ([text, index, keys, delayMillis, change, passage]) => {
    const scenario = await Scenario.open(`${text}\n`, { latencyMillis: 10 });
    void scenario.typeKeys("alice", index, keys, 200);
    await scenario.cluster.advanceTime(delayMillis);
    applyChange(scenario.bob, change);
    await scenario.expectMark(passage);
  },
);

it.for<[before: string, after: string, passage: string | null]>([
  ["re", "s", "reUSDs"],
  ["re", "ly net", "reUSDly"],
  ["in re", "s", "reUSDs"],
  ["net ", "s", null],
  ["re", " net", null],
])("%j before a word and %j after it marks %j", async ([before, after, passage]) => {
  const scenario = await Scenario.open("Pay USD now.\n", { latencyMillis: 200 });
  void scenario.typeKeys("alice", 4, before);
  void scenario.typeKeys("bob", 7, after);
  await scenario.expectMark(passage);
});

it.for([
  { delayMillis: 500, passage: "buyeragent" },
  { delayMillis: 1500, passage: null },
])(
  "a key $delayMillis ms after another user has replaced the selection marks $passage",
  async ({ delayMillis, passage }) => {
    const scenario = await Scenario.open("The seller pays.\n");
    scenario.alice.setSelection(4, 10);
    applyChange(scenario.bob, "[seller|buyer]");
    await scenario.cluster.advanceTime(delayMillis);
    void scenario.typeKeys("alice", 9, "agent");
    await scenario.expectMark(passage);
  },
);

it("two suffixes are marked although a third user types before the word", async () => {
  const scenario = await Scenario.open("On 1 March.\n", { latencyMillis: 450 });
  void scenario.typeKeys("alice", 10, "ed");
  void scenario.typeKeys("bob", 10, "ly");
  void scenario.typeKeys("carol", 5, "Acme ");
  await scenario.expectMark("Marchedly");
});
