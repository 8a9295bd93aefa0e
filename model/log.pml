/*
 * The fenced log of one shard: records, promises, takeovers, commits, delegations, one move and one rollback.
 * The invariant is in commitEntry. docs/contributors/safety.md has the argument and what the model omits; check.sh runs it.
 *
 * Each step is one event at one node. There are no clocks or leases, so a node may act on what it has learned at any later
 * time, which covers every pause, lost message and network cut. Nodes, records and entries are numbered from 0, and a set
 * of them is a bit mask. Defining NO_<RULE> removes that rule.
 */

#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
/* The set to which the shard may move from the first three nodes, or 0. */
#ifndef MOVE_TARGET
#define MOVE_TARGET 0
#endif
/* The nodes that may become an owner by a claim, and by a handover. */
#ifndef CLAIMANTS
#define CLAIMANTS 63
#endif
#ifndef SUCCESSORS
#define SUCCESSORS 63
#endif
/* The records to which the coordinators may return. */
#ifndef RESTORED_RECORDS
#define RESTORED_RECORDS 255
#endif
/* The nodes that may return to a snapshot, that may open a delegation, and that its in-sync set may leave out. */
#ifndef RESUMED_NODES
#define RESUMED_NODES 63
#endif
#ifndef DELEGATORS
#define DELEGATORS 63
#endif
#ifndef ABSENT_NODES
#define ABSENT_NODES 63
#endif
/* With several delegates, the first delegation has all, and a later one has the last and leaves out one of these nodes. */
#ifndef DELEGATE_COUNT
#define DELEGATE_COUNT 1
#endif
#ifndef LATER_ABSENT_NODES
#define LATER_ABSENT_NODES ABSENT_NODES
#endif
/* Both counts include the initial one. */
#ifndef MAX_RECORD_COUNT
#define MAX_RECORD_COUNT 3
#endif
#ifndef MAX_EDIT_COUNT
#define MAX_EDIT_COUNT 1
#endif
#ifndef MAX_DELEGATION_COUNT
#define MAX_DELEGATION_COUNT 0
#endif
#define MAX_ENTRY_COUNT (MAX_RECORD_COUNT + MAX_EDIT_COUNT + 1)

/* Witnesses protect only against a sequencer's rollback, so other instances must be safe without them. */
#ifndef SEQUENCER_ROLLBACK
#define NO_WITNESS
#define NO_WITNESS_READ
#endif

#define FIRST_REPLICAS 7
#define NONE 255
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) + ((set) >> 5 & 1))
#define IS_MAJORITY(set, of) (2 * SIZE((set) & (of)) > SIZE(of))

/* ---------------------------------------------------------------- State */

/* Entries form a tree, and a log is its last entry. */
typedef Entry {
  byte epoch;
  byte index;
  byte record;
  bool isEdit;
  short prefix; /* The entries of the log that ends here. */
  short forks   /* The other entries with this epoch and index. */
}

typedef Record {
  byte epoch;
  byte owner;
  byte replicas;
  byte nextReplicas;
  byte version;
  byte witnessedAtCreation;
  byte supporters; /* The nodes that have granted a pre-vote for it. */
  byte finalOwner; /* The owner of the record that finishes its move, once that write was attempted. */
  bool isCancelled; /* Its owner has attempted the write that cancels its move. */
  bool startsMove  /* Its owner has stored it while it served the record before. */
}

typedef Delegation {
  byte epoch;
  byte inSync;
  byte delegates
}

/* A commit needs each delegate of its delegation, and a fence any one. */
typedef Delegate {
  byte fencedEpoch;       /* It refuses the delegations of lower epochs, */
  byte fencedDelegations; /* and these. */
  byte position
}

mtype = { FOLLOWER, TAKEOVER, OWNER };

typedef Node {
  byte promisedEpoch;
  byte promisedOwner;
  byte log;
  mtype role;
  byte record;
  bool isServing;
  bool followsServedRecord;
  byte witnessed;         /* What a takeover has read from the coordinators, or NONE. */
  byte delegations;       /* Those that a takeover has read and not fenced, or the one that an owner uses. */
  byte unfencedDelegates; /* Those that an owner has used, and that have not answered a fence since. */
  byte answers[NODE_COUNT] /* Each member's log as of its fence reply or its last acknowledgement, or NONE. */
}

Entry entries[MAX_ENTRY_COUNT];
Record records[MAX_RECORD_COUNT];
Node nodes[NODE_COUNT];
byte entryCount = 1;
byte recordCount = 1;
byte editCount;

/* The coordinators: a linearizable store, until they lose writes. */
byte currentRecord;
byte witnessedCommit;
bool haveLostWrites;
byte storedDelegations;

Delegation delegations[MAX_DELEGATION_COUNT + 1];
byte delegationCount;
Delegate delegates[DELEGATE_COUNT];

Node snapshot;
byte snapshotNode = NONE;
bool hasResumed;
/* The node whose witness record was written after its snapshot, or NONE. */
byte exposedNode = NONE;

/* The last entry that any owner has committed. No node reads it. */
byte lastCommit;

/* The parameters of a step, which are 0 between steps. */
byte node, peer, choice, delegateId;
hidden byte first, second, nodeSet, candidates, forkCount, highest, isAllowed, hasFork;

#define CONTAINS(log, entry) HAS(entries[log].prefix, entry)
/* ReplicaSummary.contradictsPrefix, which sees only the log's last epoch. */
#ifdef NO_EPOCH_START_FORK_CHECK
#define REACHES(log, entry) ((entries[log].prefix & entries[entry].forks) != 0)
#else
#define REACHES(log, entry) (entries[log].index >= entries[entry].index)
#endif
#define CONTRADICTS(log, entry) (entries[log].epoch == entries[entry].epoch && REACHES(log, entry) && !CONTAINS(log, entry))
#define ARE_FORKED(one, other) (CONTRADICTS(one, other) || CONTRADICTS(other, one))
#define IS_AFTER(one, other) \
  (entries[one].epoch * 32 + entries[one].index > entries[other].epoch * 32 + entries[other].index)

#define MEMBERS(id) (records[id].replicas | records[id].nextReplicas)
#define IS_JOINT(id) (records[id].nextReplicas != 0)
#ifdef NO_JOINT_QUORUM
#define IS_QUORUM(set, id) IS_MAJORITY(set, records[id].replicas)
#else
#define IS_QUORUM(set, id) \
  (IS_MAJORITY(set, records[id].replicas) && (!IS_JOINT(id) || IS_MAJORITY(set, records[id].nextReplicas)))
#endif

#define SELF nodes[node]
#define DELEGATE delegates[delegateId]
#define OWN_RECORD records[SELF.record]
#define CAN_PROMISE(id, newEpoch, newOwner) \
  (nodes[id].promisedEpoch < newEpoch || (nodes[id].promisedEpoch == newEpoch && nodes[id].promisedOwner == newOwner))
#ifdef NO_PROMISE
#define ACCEPTS_OWNER(id) true
#else
#define ACCEPTS_OWNER(id) CAN_PROMISE(id, OWN_RECORD.epoch, node)
#endif

/* A promise beyond the record, or of its epoch to another owner, shows that the coordinators have lost a record. */
#if defined(NO_LATER_RECORD_CHECK)
#define CAN_SUPPORT(id, recordId) true
#elif defined(NO_OTHER_OWNER_CHECK)
#define CAN_SUPPORT(id, recordId) (nodes[id].promisedEpoch <= records[recordId].epoch)
#else
#define CAN_SUPPORT(id, recordId) CAN_PROMISE(id, records[recordId].epoch, records[recordId].owner)
#endif

/* ---------------------------------------------------------------- Coordinators */

#define HAS_CURRENT_VALUE(id) \
  (records[id].epoch == records[currentRecord].epoch && records[id].owner == records[currentRecord].owner \
   && records[id].replicas == records[currentRecord].replicas \
   && records[id].nextReplicas == records[currentRecord].nextReplicas)
/* An instance with a loss keeps its last record for after the loss. The instance without one covers the rest. */
#ifdef COORDINATOR_ROLLBACK
#define HAS_SPARE_RECORD (recordCount + 1 - haveLostWrites < MAX_RECORD_COUNT)
#else
#define HAS_SPARE_RECORD (recordCount < MAX_RECORD_COUNT)
#endif
#ifdef NO_VALUE_COMPARISON
#define CAN_REPLACE(id) (HAS_SPARE_RECORD && records[id].version == records[currentRecord].version)
#else
#define CAN_REPLACE(id) (HAS_SPARE_RECORD && HAS_CURRENT_VALUE(id))
#endif

/* A promise only rises, so a node that could ever support a record does so at once. */
inline addSupporter(id, recordId) {
  if
  :: HAS(MEMBERS(recordId), id) && CAN_SUPPORT(id, recordId) ->
     records[recordId].supporters = records[recordId].supporters | BIT(id)
  :: else
  fi
}

inline storeRecord(newEpoch, newOwner, newReplicas, newNextReplicas) {
  records[recordCount].epoch = newEpoch;
  records[recordCount].owner = newOwner;
  records[recordCount].replicas = newReplicas;
  records[recordCount].nextReplicas = newNextReplicas;
  records[recordCount].version = records[currentRecord].version + 1;
  records[recordCount].witnessedAtCreation = witnessedCommit;
  records[recordCount].finalOwner = NONE;
  for (first : 0 .. NODE_COUNT - 1) { addSupporter(first, recordCount) }
  currentRecord = recordCount;
  recordCount++;
  printf("record %d: epoch=%d owner=%d replicas=%d nextReplicas=%d\n", currentRecord, records[currentRecord].epoch,
         records[currentRecord].owner, records[currentRecord].replicas, records[currentRecord].nextReplicas)
}

/* The coordinators return to the moment at which they stored record `choice`. */
inline loseWrites() {
  d_step {
    !haveLostWrites && HAS(RESTORED_RECORDS, choice) &&
    (choice != currentRecord || witnessedCommit != records[choice].witnessedAtCreation);
    haveLostWrites = true;
    currentRecord = choice;
    witnessedCommit = records[choice].witnessedAtCreation;
    printf("the coordinators return to record %d\n", choice)
  }
}

/* ---------------------------------------------------------------- Replicas */

inline clearAnswers(id) {
  for (second : 0 .. NODE_COUNT - 1) { nodes[id].answers[second] = NONE }
  nodes[id].witnessed = NONE
}

inline resignRole(id) {
  nodes[id].role = FOLLOWER;
  nodes[id].record = 0;
  nodes[id].isServing = false;
  nodes[id].followsServedRecord = false;
  nodes[id].delegations = 0;
  nodes[id].unfencedDelegates = 0;
  clearAnswers(id)
}

inline promiseEpoch(id, newEpoch, newOwner) {
  if
  :: nodes[id].promisedEpoch < newEpoch ->
     nodes[id].promisedEpoch = newEpoch;
     nodes[id].promisedOwner = newOwner;
     resignRole(id)
  :: else
  fi
}

/* An owner that starts one epoch twice after one log repeats its entry. All other entries differ, as the next edits would. */
inline appendEntry(isNewEdit) {
  highest = entryCount;
  for (first : 0 .. entryCount - 1) {
    if
    :: !isNewEdit && !entries[first].isEdit && entries[first].record == SELF.record &&
       entries[first].prefix == (entries[SELF.log].prefix | BIT(first)) && first != SELF.log -> highest = first
    :: else
    fi
  }
  if
  :: highest == entryCount ->
     entries[highest].epoch = OWN_RECORD.epoch;
     entries[highest].index = entries[SELF.log].index + 1;
     entries[highest].record = SELF.record;
     entries[highest].isEdit = isNewEdit;
     entries[highest].prefix = entries[SELF.log].prefix | BIT(highest);
     for (first : 0 .. entryCount - 1) {
       if
       :: !IS_AFTER(first, highest) && !IS_AFTER(highest, first) ->
          entries[first].forks = entries[first].forks | BIT(highest);
          entries[highest].forks = entries[highest].forks | BIT(first)
       :: else
       fi
     }
     entryCount++
  :: else
  fi;
  printf("node %d appends entry %d after %d in epoch %d\n", node, highest, SELF.log, OWN_RECORD.epoch);
  SELF.log = highest;
  SELF.answers[node] = highest
}

/* ---------------------------------------------------------------- Claim */

#define CLAIMED_EPOCH(id) (records[id].epoch + (IS_JOINT(id) -> 2 : 1))

/* Claim.claimIfSupported. Any node may know any record that was ever stored, because peers pass records on. */
inline claimRecord() {
  d_step {
    CAN_REPLACE(choice) && HAS(records[choice].replicas & records[choice].supporters & CLAIMANTS, node) &&
    IS_QUORUM(records[choice].supporters, choice) && (SELF.promisedOwner != node || SELF.promisedEpoch <= records[choice].epoch);
    printf("node %d claims record %d\n", node, choice);
#ifdef NO_JOINT_CLAIM
    storeRecord(CLAIMED_EPOCH(choice), node, records[choice].replicas, 0)
#else
    storeRecord(CLAIMED_EPOCH(choice), node, records[choice].replicas, records[choice].nextReplicas)
#endif
  }
}

/* ---------------------------------------------------------------- Takeover */

/* Shard.handleRecordChange */
inline beginTakeover() {
  d_step {
    records[choice].owner == node && SELF.promisedEpoch < records[choice].epoch;
    promiseEpoch(node, records[choice].epoch, node);
    SELF.role = TAKEOVER;
    SELF.record = choice;
#ifdef COORDINATOR_ROLLBACK
    /* Of the records of its log's epoch, the node knows that of its entries or, after a restart, a later one. */
    for (first : entries[SELF.log].record .. recordCount - 1) {
      SELF.followsServedRecord = SELF.followsServedRecord ||
        (records[first].epoch + 1 == OWN_RECORD.epoch && records[first].epoch == entries[SELF.log].epoch &&
         !IS_JOINT(first) && records[first].replicas == OWN_RECORD.replicas)
    }
#endif
    SELF.answers[node] = SELF.log;
#ifdef NO_WITNESS_READ
    SELF.witnessed = 0;
#endif
    printf("node %d begins to take over under record %d\n", node, choice)
  }
}

/* Follower.handleFence. A later fence only raises a promise, which permits nothing, so replicateEntries includes it. */
inline fencePeer() {
  d_step {
    SELF.role == TAKEOVER && peer != node && HAS(MEMBERS(SELF.record), peer) && ACCEPTS_OWNER(peer);
    promiseEpoch(peer, OWN_RECORD.epoch, node);
    SELF.answers[peer] = nodes[peer].log;
    printf("node %d fences node %d, whose log is %d\n", node, peer, nodes[peer].log)
  }
}

/* A resumed node finds its own later report in its witness record, and exits. */
#ifdef NO_OWN_REPORT
#define IS_EXPOSED false
#else
#define IS_EXPOSED (hasResumed && exposedNode == node)
#endif

inline restartNode() {
  printf("node %d notices its rollback\n", node);
  resignRole(node);
  promiseEpoch(node, records[currentRecord].epoch, records[currentRecord].owner);
  exposedNode = NONE
}

inline readWitnesses() {
  d_step {
    SELF.role == TAKEOVER && SELF.witnessed == NONE;
    if
    :: IS_EXPOSED -> restartNode()
    :: else ->
       SELF.witnessed = witnessedCommit;
#ifndef NO_DELEGATION_READ
       SELF.delegations = storedDelegations;
#endif
       printf("node %d reads the witnessed commit %d\n", node, SELF.witnessed)
    fi
  }
}

#define IS_READ_DELEGATE(id) (HAS(SELF.delegations, id) && HAS(delegations[id].delegates, delegateId))

/* DelegationFence */
inline fenceDelegate() {
  d_step {
    SELF.role == TAKEOVER && (IS_READ_DELEGATE(0) || IS_READ_DELEGATE(MAX_DELEGATION_COUNT > 1));
#ifndef NO_DELEGATE_FENCE
    DELEGATE.fencedEpoch = (DELEGATE.fencedEpoch < OWN_RECORD.epoch -> OWN_RECORD.epoch : DELEGATE.fencedEpoch);
#endif
    SELF.witnessed = (IS_AFTER(DELEGATE.position, SELF.witnessed) -> DELEGATE.position : SELF.witnessed);
    for (first : 0 .. delegationCount - 1) {
      SELF.delegations = SELF.delegations & ~(HAS(delegations[first].delegates, delegateId) -> BIT(first) : 0)
    }
    printf("node %d fences delegate %d, whose position is %d\n", node, delegateId, DELEGATE.position)
  }
}

inline countForks(id, set) {
  forkCount = 0;
  for (second : 0 .. NODE_COUNT - 1) {
#ifndef NO_FORK_CHECK
    forkCount = forkCount + (HAS(set, second) && ARE_FORKED(SELF.answers[id], SELF.answers[second]) -> 1 : 0)
#else
    skip
#endif
  }
}

/* ReplicaAnswers: sets `isAllowed` if the answers suffice, and `highest` to the log to adopt. */
inline selectLog() {
  nodeSet = 0;
  candidates = 0;
  choice = (SELF.witnessed == NONE -> 0 : SELF.witnessed);
  for (first : 0 .. NODE_COUNT - 1) {
    if
    :: SELF.answers[first] != NONE ->
       nodeSet = nodeSet | BIT(first);
#ifndef NO_FORK_CHECK
       candidates = candidates | (CONTRADICTS(SELF.answers[first], choice) -> 0 : BIT(first))
#else
       candidates = nodeSet
#endif
    :: else
    fi
  }
  isAllowed = IS_QUORUM(nodeSet, SELF.record) && (SELF.witnessed != NONE || nodeSet == MEMBERS(SELF.record));
  peer = candidates;
  hasFork = false;
  for (first : 0 .. NODE_COUNT - 1) {
    if
    :: HAS(nodeSet, first) ->
       countForks(first, nodeSet);
       isAllowed = isAllowed && (forkCount == 0 || SELF.witnessed != NONE);
#ifndef NO_IN_SYNC_FORK_CHECK
       hasFork = hasFork || forkCount > 0;
#endif
       countForks(first, peer);
       candidates = candidates & ~(forkCount < SIZE(MEMBERS(SELF.record)) - 1 -> 0 : BIT(first))
    :: else
    fi
  }
  highest = 0;
  for (first : 0 .. NODE_COUNT - 1) {
    if
    :: HAS(candidates, first) ->
       countForks(first, candidates);
       isAllowed = isAllowed && (forkCount == 0 || nodeSet == MEMBERS(SELF.record));
       highest = (IS_AFTER(SELF.answers[first], highest) -> SELF.answers[first] : highest)
    :: else
    fi
  }
  /* A delegation needs no delegate if a later epoch has begun, or if its in-sync set has answered and no two logs are forks. */
  for (first : 0 .. delegationCount - 1) {
    isAllowed = isAllowed && (!HAS(SELF.delegations, first) || delegations[first].epoch < entries[highest].epoch ||
                              (!hasFork && (delegations[first].inSync & ~nodeSet) == 0))
  }
  isAllowed = isAllowed && candidates != 0 && !IS_AFTER(choice, highest)
}

/* Takeover.confirmRecord. A read that precedes a later change has the effect of one just before that change. */
#if defined(COORDINATOR_ROLLBACK) && !defined(NO_RECORD_CONFIRMATION)
#define IS_CONFIRMED (SELF.followsServedRecord || HAS_CURRENT_VALUE(SELF.record))
#else
#define IS_CONFIRMED true
#endif

/* Takeover.adoptLogIfSufficient, then Shard.beginOwnership */
inline adoptLog() {
  d_step {
    SELF.role == TAKEOVER && entryCount < MAX_ENTRY_COUNT && IS_CONFIRMED;
    selectLog();
    if
    :: isAllowed && entries[highest].epoch <= OWN_RECORD.epoch ->
       SELF.log = highest;
       SELF.role = OWNER;
       SELF.followsServedRecord = false;
       SELF.delegations = 0;
       clearAnswers(node);
       appendEntry(false)
    :: else
    fi
  }
}

/* Takeover.handOverShard: the node with the highest log takes over instead of supplying a copy. */
inline yieldTakeover() {
  d_step {
    SELF.role == TAKEOVER && CAN_REPLACE(SELF.record);
    selectLog();
    for (second : 0 .. NODE_COUNT - 1) {
      if
      :: isAllowed && highest != SELF.log && SELF.answers[second] == highest && HAS(OWN_RECORD.replicas & SUCCESSORS, second) ->
         isAllowed = false;
         printf("node %d yields its takeover\n", node);
         storeRecord(OWN_RECORD.epoch + 1, second, OWN_RECORD.replicas, OWN_RECORD.nextReplicas)
      :: else
      fi
    }
    skip
  }
}

/* ---------------------------------------------------------------- Ownership */

inline appendEdit() {
  d_step {
    SELF.isServing && editCount < MAX_EDIT_COUNT && entryCount < MAX_ENTRY_COUNT;
    editCount++;
    appendEntry(true)
  }
}

/* An owner that has nothing left to commit forgets its acknowledgements, which merges equivalent states. */
#define AWAITS_COMMIT (!SELF.isServing || MAX_EDIT_COUNT > 0)

/* Follower.handleAppend with the owner's log through entry `choice`, and the acknowledgement. */
inline replicateEntries() {
  d_step {
    SELF.role == OWNER && peer != node && HAS(MEMBERS(SELF.record), peer) && ACCEPTS_OWNER(peer) &&
    choice < entryCount && CONTAINS(SELF.log, choice) && (SELF.answers[peer] == NONE || IS_AFTER(choice, SELF.answers[peer])) &&
    (entries[choice].epoch == OWN_RECORD.epoch || !CONTAINS(nodes[peer].log, choice));
    promiseEpoch(peer, OWN_RECORD.epoch, node);
    if
#ifndef NO_OWNER_ROLLBACK_CHECK
    /* Ownership.checkForRollback */
    :: entries[nodes[peer].log].epoch == OWN_RECORD.epoch && !CONTAINS(SELF.log, nodes[peer].log) -> resignRole(node)
#endif
    :: else ->
       nodes[peer].log = (CONTAINS(nodes[peer].log, choice) -> nodes[peer].log : choice);
       SELF.answers[peer] = (AWAITS_COMMIT -> choice : NONE);
       printf("node %d replicates entry %d to node %d\n", node, choice, peer)
    fi
  }
}

/* Witness.publishCommit, which clears `isAllowed` if the owner learns that it must stop. */
inline publishCommit(entry) {
  if
  :: IS_EXPOSED -> isAllowed = false; restartNode()
  :: else ->
     exposedNode = (snapshotNode == node -> node : exposedNode);
     witnessedCommit = (IS_AFTER(entry, witnessedCommit) -> entry : witnessedCommit);
#ifndef NO_WATCH_BARRIER
     /* The write completes only after the watch has reported the current record. */
     if
     :: records[currentRecord].epoch > OWN_RECORD.epoch -> isAllowed = false; resignRole(node)
     :: else
     fi
#endif
  fi
}

/* An owner has at most one delegation, and an instance at most two. */
#define OWN_DELEGATION delegations[SELF.delegations >> 1]
#define ACCEPTS_POSITION(id) \
  (delegates[id].fencedEpoch <= OWN_RECORD.epoch && (delegates[id].fencedDelegations & SELF.delegations) == 0)
#define DELEGATE_ACCEPTS (HAS(OWN_DELEGATION.delegates, delegateId) && ACCEPTS_POSITION(delegateId))
#define NEXT_DELEGATES (delegationCount == 0 -> BIT(DELEGATE_COUNT) - 1 : BIT(DELEGATE_COUNT - 1))
#ifdef NO_REUSE_FENCE
#define CAN_USE_DELEGATES true
#else
#define CAN_USE_DELEGATES ((SELF.unfencedDelegates & NEXT_DELEGATES) == 0)
#endif

/* Delegator.openDelegation, for an in-sync set without node `peer`. */
inline openDelegation() {
  d_step {
    SELF.role == OWNER && SELF.delegations == 0 && delegationCount < MAX_DELEGATION_COUNT && !IS_EXPOSED &&
    HAS(DELEGATORS, node) && CAN_USE_DELEGATES &&
    HAS(MEMBERS(SELF.record) & (delegationCount == 0 -> ABSENT_NODES : LATER_ABSENT_NODES), peer);
    delegations[delegationCount].delegates = NEXT_DELEGATES;
    SELF.unfencedDelegates = SELF.unfencedDelegates | NEXT_DELEGATES;
    delegations[delegationCount].epoch = OWN_RECORD.epoch;
    delegations[delegationCount].inSync = MEMBERS(SELF.record) & ~BIT(peer);
    storedDelegations = storedDelegations | BIT(delegationCount);
    SELF.delegations = BIT(delegationCount);
    delegationCount++;
    printf("node %d opens a delegation without node %d\n", node, peer);
    publishCommit(0)
  }
}

/*
 * Delegator.handleFenceReply. The first reply closes the delegation, and the owner publishes its own commit index, which is
 * at least the delegate's commits. A later reply only makes its delegate usable again.
 */
inline fenceOwnDelegate() {
  d_step {
    SELF.role == OWNER && HAS(SELF.unfencedDelegates, delegateId) && !IS_EXPOSED &&
    (SELF.delegations == 0 || HAS(OWN_DELEGATION.delegates, delegateId));
    printf("node %d fences its delegate %d\n", node, delegateId);
    SELF.unfencedDelegates = SELF.unfencedDelegates & ~BIT(delegateId);
#ifndef NO_CLOSING_FENCE
    /* Only the first delegation has a second delegate, which can answer after its end. */
    DELEGATE.fencedDelegations = DELEGATE.fencedDelegations | (SELF.delegations == 0 -> 1 : SELF.delegations);
#endif
    if
#ifndef NO_CLOSING_ROLLBACK_CHECK
    :: entries[DELEGATE.position].epoch == OWN_RECORD.epoch && !CONTAINS(SELF.log, DELEGATE.position) -> resignRole(node)
#endif
    :: else ->
       if
       :: SELF.delegations != 0 ->
          storedDelegations = storedDelegations & ~SELF.delegations;
          SELF.delegations = 0;
#ifdef NO_CLOSING_POSITION
          publishCommit(0)
#else
          publishCommit(DELEGATE.position)
#endif
       :: else
       fi
    fi
  }
}

/* Follower.handleRelay: the in-sync follower `peer` passes on the position of entry `choice`, which it and the owner have. */
inline relayPosition() {
  d_step {
    SELF.delegations != 0 && HAS(OWN_DELEGATION.inSync, peer) && HAS(OWN_DELEGATION.inSync, node) && ACCEPTS_OWNER(peer) &&
    choice < entryCount && CONTAINS(SELF.log, choice) && CONTAINS(nodes[peer].log, choice) && DELEGATE_ACCEPTS &&
    IS_AFTER(choice, DELEGATE.position);
    DELEGATE.position = choice;
    printf("node %d relays position %d to delegate %d\n", peer, choice, delegateId)
  }
}

/* The rejected design: the delegate stores a position while the in-sync set is still receiving its entry. */
inline storePositionEarly() {
  d_step {
    SELF.role == OWNER && SELF.delegations != 0 && DELEGATE_ACCEPTS && IS_AFTER(SELF.log, DELEGATE.position);
    DELEGATE.position = SELF.log;
    printf("the delegate stores position %d early\n", SELF.log)
  }
}

/* Ownership.advanceCommitIndex and PartialCommits, for entry `choice`. It uses the delegates if `peer` is 1. */
inline commitEntry() {
  d_step {
    SELF.role == OWNER && choice < entryCount && CONTAINS(SELF.log, choice);
    nodeSet = 0;
    for (first : 0 .. NODE_COUNT - 1) {
      nodeSet = nodeSet | (SELF.answers[first] != NONE && CONTAINS(SELF.answers[first], choice) -> BIT(first) : 0)
    }
    isAllowed = IS_QUORUM(nodeSet, SELF.record);
#ifndef NO_EPOCH_START
    isAllowed = isAllowed && entries[choice].epoch == OWN_RECORD.epoch;
#endif
#ifdef NO_IN_SYNC_PUBLICATION
    isAllowed = isAllowed && (peer == 0 || (OWN_DELEGATION.inSync & ~nodeSet) == 0);
#else
    isAllowed = isAllowed && (SELF.delegations == 0 || (OWN_DELEGATION.inSync & ~nodeSet) == 0);
#endif
#ifndef NO_WITNESS
    if
    :: isAllowed && nodeSet != MEMBERS(SELF.record) && peer == 0 -> publishCommit(choice)
    :: isAllowed && nodeSet != MEMBERS(SELF.record) && peer == 1 ->
#ifndef NO_DELEGATE
       for (first : 0 .. DELEGATE_COUNT - 1) {
         if
         :: HAS(OWN_DELEGATION.delegates, first) ->
            isAllowed = isAllowed && ACCEPTS_POSITION(first);
            delegates[first].position =
              (ACCEPTS_POSITION(first) && IS_AFTER(choice, delegates[first].position) -> choice : delegates[first].position)
         :: else
         fi
       }
       skip
#else
       skip
#endif
    :: else
    fi;
#endif
    if
    :: isAllowed ->
       printf("node %d commits entry %d\n", node, choice);
       /* The invariant: all committed entries are in one log. */
       assert(CONTAINS(choice, lastCommit) || CONTAINS(lastCommit, choice));
       lastCommit = (CONTAINS(choice, lastCommit) -> choice : lastCommit);
       SELF.isServing = true;
       if
       :: !AWAITS_COMMIT -> clearAnswers(node)
       :: else
       fi
    :: else
    fi
  }
}

/* ---------------------------------------------------------------- Reconfiguration */

/* The owner may not learn the outcome of any of these writes, so it keeps its role. */
inline handOverShard() {
  d_step {
    SELF.isServing && !IS_JOINT(SELF.record) && CAN_REPLACE(SELF.record) && peer != node && HAS(OWN_RECORD.replicas & SUCCESSORS, peer);
    printf("node %d hands over\n", node);
    storeRecord(OWN_RECORD.epoch + 1, peer, OWN_RECORD.replicas, 0)
  }
}

inline enterJointQuorum() {
  d_step {
    MOVE_TARGET != 0 && SELF.isServing && !IS_JOINT(SELF.record) && CAN_REPLACE(SELF.record) && OWN_RECORD.replicas != MOVE_TARGET;
    printf("node %d starts the move\n", node);
    storeRecord(OWN_RECORD.epoch + 1, node, OWN_RECORD.replicas, MOVE_TARGET);
    records[currentRecord].startsMove = true
  }
}

inline finishMove() {
  d_step {
    SELF.isServing && CAN_REPLACE(SELF.record) && HAS(OWN_RECORD.nextReplicas, peer) && !OWN_RECORD.isCancelled &&
    (peer == node || !HAS(OWN_RECORD.nextReplicas, node)) && (OWN_RECORD.finalOwner == NONE || OWN_RECORD.finalOwner == peer);
    OWN_RECORD.finalOwner = peer;
    printf("node %d finishes the move\n", node);
    storeRecord(OWN_RECORD.epoch + 1, peer, OWN_RECORD.nextReplicas, 0)
  }
}

#ifdef NO_FINAL_ATTEMPT_CHECK
#define MAY_ABORT(id) true
#else
#define MAY_ABORT(id) (records[id].finalOwner == NONE)
#endif

/* Reconfiguration.leaveJointQuorum, for a move that was cancelled or has no quorum. */
inline cancelMove() {
  d_step {
    SELF.role == OWNER && IS_JOINT(SELF.record) && CAN_REPLACE(SELF.record) && MAY_ABORT(SELF.record);
#ifndef NO_CANCEL_ATTEMPT_CHECK
    OWN_RECORD.isCancelled = true;
#endif
    printf("node %d cancels its move\n", node);
    storeRecord(OWN_RECORD.epoch + 1, node, OWN_RECORD.replicas, 0)
  }
}

/* Shard.review: the owner of joint record `choice` has resigned, and needs no votes. */
inline abortOwnMove() {
  d_step {
    records[choice].startsMove && records[choice].owner == node && SELF.promisedEpoch == records[choice].epoch &&
    CAN_REPLACE(choice) && MAY_ABORT(choice);
    if
    :: SELF.record == choice -> resignRole(node)
    :: else
    fi;
    printf("node %d aborts its move\n", node);
    storeRecord(records[choice].epoch + 1, node, records[choice].replicas, 0)
  }
}

/* ---------------------------------------------------------------- A sequencer's rollback */

#ifdef SEQUENCER_ROLLBACK
inline copyNode(target, source) {
  target.promisedEpoch = source.promisedEpoch;
  target.promisedOwner = source.promisedOwner;
  target.log = source.log;
  target.role = source.role;
  target.record = source.record;
  target.isServing = source.isServing;
  target.followsServedRecord = source.followsServedRecord;
  target.witnessed = source.witnessed;
  target.delegations = source.delegations;
  target.unfencedDelegates = source.unfencedDelegates;
  for (first : 0 .. NODE_COUNT - 1) { target.answers[first] = source.answers[first] }
}

hidden Node emptyNode;

/* The rollback then loses every edit, and returns to an open delegation. */
#ifdef SAVES_FIRST_DELEGATION
#define CAN_SAVE (SELF.delegations == 1 && editCount == 0)
#else
#define CAN_SAVE true
#endif

inline saveSnapshot() {
  d_step {
    snapshotNode == NONE && !hasResumed && HAS(RESUMED_NODES, node) && CAN_SAVE;
    snapshotNode = node;
    copyNode(snapshot, SELF);
    printf("node %d is saved\n", node)
  }
}

/* The process and its disk return to the snapshot, and nobody notices. */
inline resumeSnapshot() {
  d_step {
    snapshotNode == node;
    copyNode(SELF, snapshot);
    copyNode(snapshot, emptyNode);
    snapshotNode = NONE;
    hasResumed = true;
    for (first : 0 .. recordCount - 1) { addSupporter(node, first) }
    printf("node %d resumes from its snapshot\n", node)
  }
}
#endif

/* A delegate forgets everything, which covers each of its snapshots. */
inline rollBackDelegate() {
  d_step {
    snapshotNode == NONE && !hasResumed && delegationCount > 0 && HAS(RESUMED_NODES, NODE_COUNT);
    hasResumed = true;
    DELEGATE.fencedEpoch = 0;
    DELEGATE.fencedDelegations = 0;
    DELEGATE.position = 0;
    printf("the delegate is rolled back\n")
  }
}

/* ---------------------------------------------------------------- Schedule */

/* Without edits, an owner replicates and commits only its whole log. */
inline selectEntry() {
#if MAX_EDIT_COUNT > 0
  select (choice : 0 .. entryCount - 1)
#else
  choice = SELF.log
#endif
}

init {
  /* Node 0 serves epoch 1, and every node has its first entry. */
  d_step {
    entries[0].epoch = 1;
    entries[0].prefix = 1;
    records[0].epoch = 1;
    records[0].replicas = FIRST_REPLICAS;
    records[0].supporters = FIRST_REPLICAS;
    records[0].finalOwner = NONE;
    for (first : 0 .. NODE_COUNT - 1) { promiseEpoch(first, 1, 0) }
    nodes[0].role = OWNER;
    nodes[0].isServing = true;
    for (first : 0 .. 2) { nodes[0].answers[first] = (MAX_EDIT_COUNT > 0 -> 0 : NONE) }
    skip
  }
  do
  :: atomic {
       select (node : 0 .. NODE_COUNT - 1);
       if
       :: readWitnesses()
       :: delegationCount > 0 ->
          select (delegateId : 0 .. DELEGATE_COUNT - 1);
          if
          :: fenceDelegate()
          :: fenceOwnDelegate()
#ifdef EARLY_POSITIONS
          :: storePositionEarly()
#endif
#ifdef SEQUENCER_ROLLBACK
          :: rollBackDelegate()
#endif
          :: else
          fi
       :: adoptLog()
       :: yieldTakeover()
       :: appendEdit()
       :: enterJointQuorum()
       :: cancelMove()
#ifdef SEQUENCER_ROLLBACK
       :: saveSnapshot()
       :: resumeSnapshot()
#endif
       :: select (choice : 0 .. recordCount - 1);
          if
          :: claimRecord()
          :: beginTakeover()
          :: abortOwnMove()
#ifdef COORDINATOR_ROLLBACK
          :: loseWrites()
#endif
          :: else
          fi
       :: SELF.role != FOLLOWER ->
          select (peer : 0 .. NODE_COUNT - 1);
          if
          :: fencePeer()
          :: openDelegation()
          :: handOverShard()
          :: finishMove()
          :: SELF.role == OWNER && peer != node && HAS(MEMBERS(SELF.record), peer) ->
             selectEntry();
             if
             :: replicateEntries()
             :: SELF.delegations != 0 ->
                select (delegateId : 0 .. DELEGATE_COUNT - 1);
                if
                :: relayPosition()
                :: else
                fi
             :: else
             fi
          :: else
          fi
       :: SELF.role == OWNER && AWAITS_COMMIT ->
          selectEntry();
          select (peer : 0 .. (SELF.delegations != 0));
          if
          :: commitEntry()
          :: else
          fi
       fi;
       node = 0;
       peer = 0;
       choice = 0;
       delegateId = 0
     }
  od
}
