# figure-without-samples: a benchmark reported a figure without samples as 0 ms, and as met

**Found by** a zone kill whose nodes were ready only after typing had ended: "p99 of the worst of the 20 seconds after its return: 0.0 ms" counted as met.

**Cause.** An empty histogram's percentiles are 0, and several maximums and divisors had a default. The same held for the p99 of a short stall, the pauses of a late fault, an interval without paints or entries, and a link without packets.
A lost site left out its targets without samples instead, so that run could pass too.

**Fix.** A figure without samples is NaN from the histogram on. Such a target is "not measured", and makes the run invalid. A return's target names the seconds of typing that it covers.
**Tests.** Three in `ResultMergerTest`.
