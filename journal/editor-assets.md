# The editor's files during an upgrade

## Problem

The page referred to a script and a style sheet whose names contain a hash, and each jar had only its own. Behind a load balancer the page
and its assets come from different gateways, so during a rolling upgrade the editor was blank. A reload also failed while the first gateway was down,
because the page moves to that origin to keep all unsaved edits in one place.

Gateways of 0.2.0 cannot be changed, so both directions matter: a new page whose assets reach an old gateway, and an old page whose assets reach a new one.

## Options

| Option | New page | Old page | Verdict |
|---|---|---|---|
| Names without hashes | An old gateway has no such file | | Fails |
| Ship the previous release's assets too | An old gateway lacks the new ones | Works for the published build only | Half of the problem, for 440 kB in the repository per release |
| Sticky sessions, or `?route=` in the assets' URLs | Needs that rule in every load balancer, and a gateway that is still up | Its URLs are fixed | Fails |
| Retry a failed asset from a small loader | Strict round robin can repeat the failure | Has no loader | Not built |
| The script and styles inside the page | Needs no second request | | Chosen |
| Answer an unknown hash with this release's asset, uncached | | Runs the new script | Chosen |

The gateway embeds the assets when it first serves the page, and not the bundler, because it needs their hashes for the Content-Security-Policy and
the separate files for old pages anyway. The page is now 440 kB and cannot be immutable, so it has an entity tag and a reload costs a 304.
An old page can get one release's script with the other's styles until its next load. The script must stay one file, without chunks that load later.

Loads in Chromium with a fresh profile each, with one gateway of 0.2.0 and one other, through the shipped configurations:

| The other gateway | HAProxy | nginx |
|---|---|---|
| 0.2.0 with a renamed script | 1 of 12 work | 0 of 12 |
| This release | 12 of 12 | 12 of 12 |

## A reload without the gateway

A reload always revalidates the page, so the HTTP cache does not help. Moving to another gateway's origin
would leave the unsaved edits behind. A service worker is the remaining means. It asks the network first, so that an upgrade or a rollback takes effect
at the next load, and answers from its copy after an error, a 5xx or 1 s. It handles the page and `editor.json` only.

Browsers run service workers only over HTTPS and on loopback. A first visit, or a page that 0.2.0 served, still needs its gateway.
