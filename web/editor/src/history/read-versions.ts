import type { DocumentHistory, ListVersionsOptions, Version } from "@lattice-docs/client";

const MAX_PAGE_SIZE = 500;

/** Like `listVersions`, but reads as many pages as `limit` needs. Without one, it reads all. */
export async function readVersions(
  history: DocumentHistory,
  { before, named, limit = Infinity }: ListVersionsOptions,
): Promise<Version[]> {
  const versions: Version[] = [];
  while (versions.length < limit) {
    const pageSize = Math.min(MAX_PAGE_SIZE, limit - versions.length);
    const page = await history.listVersions({ before: versions.at(-1)?.seq ?? before, named, limit: pageSize });
    versions.push(...page);
    if (page.length < pageSize) break;
  }
  return versions;
}

/** Returns the name that version `seq` has on the server now, or the empty string. */
export async function readVersionName(history: DocumentHistory, seq: number): Promise<string> {
  const [version] = await history.listVersions({ before: seq + 1, named: true, limit: 1 });
  return (version?.seq === seq && version.name) || "";
}
