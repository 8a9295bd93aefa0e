# A manual by reader

## Problem

The README and docs/ had 52,200 words in one directory. Facts were stated on up to four pages, and tables of tuning values read as promises.

## Decision

The pages are arranged for lawyers, integrators, operators and contributors, and each fact has one home:

| Fact | Home |
|---|---|
| An option | `--help`. The table of options is gone, and a test checks that the operators' pages name only existing ones |
| An HTTP field | docs/openapi.yaml |
| An SDK member | Its TSDoc |
| A tuning value | The journal entry of its decision |

Without docs/performance.md, the manual went from 50,200 to 17,600 words, and the changelog from 5,400 to 1,200.

## What was cut too far

A first draft had 14,800 words. It listed error and omission codes without their causes, and left the attributes to `schema.txt`, which a release archive lacks. Those tables came back.
