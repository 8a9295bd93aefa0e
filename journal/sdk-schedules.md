# Random schedules through the real SDK and servers

## The problem

The detector's own tests use a model of a client. A wrong address, an edit that is composed too long, or a dismissal that a recovery drops would pass them. The SDK's tests of conflicts had used a fake gateway that finds
none, or a real cluster with sleeps, whose results depended on the machine's speed.

## Options

| Option | Verdict |
|---|---|
| The fake gateway, with the detector behind a pipe | Not built. It omits the owner's transformation, its decision to check, its storage and its failover |
| A cluster of processes | Its clock cannot be scripted, and a schedule would take its 20 s of simulated time |
| **The simulator behind a pipe** | Chosen. Gateways, sequencers, the replicated log and the coordinators are the production classes. Only the HTTP layer is left out |

The SDK gets the simulator's time through its `Runtime`. No link is faster than 10 ms, so each process may run that far ahead of the other. Each seed has a new cluster, and repeats exactly, client IDs included.

A call per step left both processes waiting for the kernel on a busy machine. The search therefore runs 32 clusters at once, which share their writes. A schedule still costs 50 to 90 ms of CPU, with no hot spot; most of it is the
simulated nodes' heartbeats, and compilation in the first minute.

## The oracle

Each letter is typed once, so it is its own tag through the real clipboard, undo, restores and wordings. The oracle reads the users' screens and the log. A fault is a word or three adjacent characters that nobody wrote from
letters that they had seen, a reverted deletion, a duplicate, or a lost format. It also requires that an undo deletes only its step's letters, and that every copy ends with the owner's list.

Limits: spaces have no identity, there are no digits, punctuation or line formats, and no copy that leaves its original. The scripted cases cover those. About two thirds of the versions are listed and checked.
