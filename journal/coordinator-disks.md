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

## A restart while another member is down

The price above was too high: with one machine lost, a deploy on a second stopped every document, because its sequencer cannot register without the coordinators.

| Option | Problem |
|---|---|
| A crash marker alone | A snapshot with memory rolls it back with the disk, which reopens the experiment above |
| A marker, and any peer's word | A peer that was down during the lost write has nothing to say |
| A marker, and peers that have kept running since they were in a quorum (chosen) | Both survivors restarted at once still wait for the third |

The marker holds the accepted epoch and the last fsynced zxid, and is written between the fsync and the acknowledgement (`DurableSnapshotLog`). It is created only once the
member serves: a marker written by a member that started on an unproven disk would vouch for that disk. Each member sends a changed position to its peers within 250 ms. A Kubernetes pod loses
`/dev/shm` at every deploy, so a clean shutdown also sends a final position, which replaces the marker until the next start withdraws it.

The proof is used only while some member does not answer. If all answer, the bare majority must stay bare, or a proven member and an old one could elect each other without the running one.
A race of that kind remained until the proof was [removed](bugs/storage-6.md), in which the missing member starts with an old disk during the other's 2 s poll and the running one misses the election.

`CoordinatorRestartTest` covers both outcomes, and `RestartClusterTest` kills real processes machine by machine. A resumed coordinator process is not checked: ZooKeeper votes before a poll could stop it.

This proof was later removed, and the price accepted, because it lost writes on real processes: see [storage-6](bugs/storage-6.md).
