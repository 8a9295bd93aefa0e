export type TextPair = readonly [oldText: string, newText: string];

/**
 * Divides both texts into consecutive pairs of corresponding lines. A line that occurs once in each text is a pair by
 * itself. Between two such lines, equally many lines are paired one by one, and any others form one pair.
 */
export function alignLines(oldText: string, newText: string): TextPair[] {
  const [oldLines, newLines] = [splitLines(oldText), splitLines(newText)];
  const pairs: TextPair[] = [];
  let [oldStart, newStart] = [0, 0];
  const addPairs = (oldEnd: number, newEnd: number) => {
    const [oldBlock, newBlock] = [oldLines.slice(oldStart, oldEnd), newLines.slice(newStart, newEnd)];
    if (oldBlock.length !== newBlock.length) pairs.push([oldBlock.join(""), newBlock.join("")]);
    else oldBlock.forEach((line, index) => pairs.push([line, newBlock[index]!]));
    [oldStart, newStart] = [oldEnd, newEnd];
  };
  for (const { oldIndex, newIndex } of matchUniqueLines(oldLines, newLines)) {
    addPairs(oldIndex, newIndex);
    addPairs(oldIndex + 1, newIndex + 1);
  }
  addPairs(oldLines.length, newLines.length);
  return pairs;
}

function splitLines(text: string): string[] {
  return text.split(/(?<=\n)/);
}

interface LineMatch {
  readonly oldIndex: number;
  readonly newIndex: number;
  readonly previous: LineMatch | undefined;
}

/** Returns the longest common subsequence of the lines that occur once in each list. */
function matchUniqueLines(oldLines: readonly string[], newLines: readonly string[]): LineMatch[] {
  const [oldIndexes, newIndexes] = [indexUniqueLines(oldLines), indexUniqueLines(newLines)];
  // Element `n` ends the subsequence of length `n + 1` that has the lowest last `newIndex`.
  const lastMatches: LineMatch[] = [];
  for (const [line, oldIndex] of oldIndexes) {
    const newIndex = newIndexes.get(line) ?? null;
    if (oldIndex === null || newIndex === null) continue;
    let [low, high] = [0, lastMatches.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (lastMatches[middle]!.newIndex < newIndex) low = middle + 1;
      else high = middle;
    }
    lastMatches[low] = { oldIndex, newIndex, previous: lastMatches[low - 1] };
  }
  const matches: LineMatch[] = [];
  for (let match = lastMatches.at(-1); match !== undefined; match = match.previous) matches.push(match);
  return matches.reverse();
}

/** A repeated line has the index null. */
function indexUniqueLines(lines: readonly string[]): Map<string, number | null> {
  const indexes = new Map<string, number | null>();
  lines.forEach((line, index) => indexes.set(line, indexes.has(line) ? null : index));
  return indexes;
}
