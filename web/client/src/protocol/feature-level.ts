/** The level of gateways that know no levels. */
export const INITIAL_FEATURE_LEVEL = 1;
/** The highest level that this SDK supports. */
export const HIGHEST_FEATURE_LEVEL = 5;

/** The messages and fields that older gateways would misread, with the level in OPENED that enables each. */
export const FEATURE_LEVELS = {
  continuations: 2,
  transferParts: 2,
  originals: 3,
  latencyReports: 3,
  presenceLists: 3,
  stableHeartbeatInterval: 3,
  declarations: 5,
} as const;
