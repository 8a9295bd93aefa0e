/** The lowest level of a cluster that this SDK supports. */
export const LOWEST_FEATURE_LEVEL = 4;
/** The highest level that this SDK supports. */
export const HIGHEST_FEATURE_LEVEL = 5;

/** The messages and fields that older gateways would misread, with the level in OPENED that enables each. */
export const FEATURE_LEVELS = { declarations: 5, schema2: 5 } as const;
