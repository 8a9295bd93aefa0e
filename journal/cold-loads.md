# Loading a document for its first keystroke

## Problem

On real 3-core sequencers, about 3,000 documents got their first keystroke in one second, which had a p99 of 0.8 to 1.6 s. In an allocation profile of that phase, 73% of the bytes
came from reading content: a load of 50,000 characters allocated 794 kB.
