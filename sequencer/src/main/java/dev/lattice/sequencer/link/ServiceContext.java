package dev.lattice.sequencer.link;

import dev.lattice.runtime.EventLoop;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.sequencer.comment.CommentWorkers;
import dev.lattice.sequencer.conflict.ConflictWorkers;
import dev.lattice.sequencer.document.ActiveDocuments;
import dev.lattice.sequencer.shard.SequencerMetrics;
import dev.lattice.sequencer.shard.ServedShards;

/** What the handlers of gateway links work with. */
public record ServiceContext(
        String nodeId,
        EventLoop loop,
        SequencerSettings settings,
        ServedShards shards,
        ActiveDocuments activeDocuments,
        ConflictWorkers conflictWorkers,
        CommentWorkers commentWorkers,
        ShardDirectory directory,
        RevocationRelay revocations,
        KeyedRequests keyedRequests,
        ImportQueue imports,
        SequencerMetrics metrics) {}
