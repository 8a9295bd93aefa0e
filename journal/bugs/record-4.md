# record-4: a repeated PUT reopened a dismissed conflict

This is [api-17](api-17.md), which a second model tester found.
