# Coordinators that return with an old or empty disk

## Problem

In an experiment on plain ZooKeeper 3.9.6, a write was acknowledged by servers 1 and 2 while 3 was down. Then 1 and 2 were killed, the disk of 2 was
wiped or rolled back, and 2 and 3 were started. They formed a quorum without the write. When server 1 rejoined it kept the write, and the three stayed
different. For Lattice a lost write can be a replica move, and a shard that goes back to its former replicas loses edits.

## Options

| Option | Empty disk | Old disk |
|---|---|---|
| ZooKeeper's defaults | Loses the write | Loses the write |
| `zookeeper.db.autocreate=false` | No quorum until server 1 returns; nothing lost | Loses the write |
| That, and a member never votes with its disk on its own authority | Nothing lost | Nothing lost |

## Choice

The third (`MemberSupervisor`). If a write succeeds through the other members, they hold everything, and the member starts empty and copies from them.
Otherwise it waits until all members report their positions, and only a bare majority that includes the highest one starts.

The design described that for members that had all stopped. Three things had to be added:

- **A member may still be running**, without a quorum. It takes one of the majority's places. Each member decides for itself, and starts if fewer than a majority
  are running or have a higher position. That count does not change when a higher member starts, so no agreement step is needed.
- **The copy can be interrupted.** The member would then be empty by our own doing, and one more lost disk would stop the cluster. So the previous
  database is put back when a copy did not finish. This happened 3 times in the run below.
- **An unreadable database counts as empty**, so a corrupt disk is repaired from the others.

The price is availability: with one of three coordinators down, restarting a second leaves no quorum until the first answers, even with an empty disk, or an
operator overrides the wait. Editing continues meanwhile.

## Evidence

Three processes on one shared machine, with a client that increments a record by compare-and-set and checks that it never reads less than was acknowledged.
Each round killed one to three members with SIGKILL, sometimes returned one with an empty or an old disk, and in half of the rounds killed one more during the
start. 68 rounds in 5 minutes, 8,087 acknowledged writes: none was lost, and every round ended with three members serving. `CoordinatorRestartTest` holds the
original experiment. A real power loss was not part of this run.

From the launch of three JVMs, a new cluster with 256 shards existed after 2.7 to 3.2 s. After SIGKILL of all three, the first read succeeded in 1.8 to 2.4 s (4 trials).
