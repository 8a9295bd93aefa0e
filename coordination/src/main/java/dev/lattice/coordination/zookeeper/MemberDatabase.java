package dev.lattice.coordination.zookeeper;

import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.apache.jute.Record;
import org.apache.zookeeper.server.DataTree.ProcessTxnResult;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * ZooKeeper's in-memory database, kept equal to the files between two terms. ZooKeeper reuses it for the next term, but
 * ends a term without joining the threads that write to it (journal/bugs/term-ends-during-commit.md).
 */
class MemberDatabase extends ZKDatabase {
    private final ServerThreads threads;
    private final BooleanSupplier isCopying;
    private volatile long lastAppendedZxid;
    private volatile long lastAppliedZxid;

    /** @param isCopying whether the member is receiving a leader's tree, or the transactions that complete it */
    MemberDatabase(FileTxnSnapLog files, ServerThreads threads, BooleanSupplier isCopying) {
        super(files);
        this.threads = threads;
        this.isCopying = isCopying;
    }

    @Override
    public boolean append(Request request) throws IOException {
        boolean isAppended = super.append(request);
        if (isAppended) {
            lastAppendedZxid = request.getHdr().getZxid();
        }
        return isAppended;
    }

    /**
     * A leader writes while it sends its tree, so the copy already has some of the transactions that follow it. Their digests
     * cannot match until all are applied, and the first later transaction checks the result.
     */
    @Override
    public ProcessTxnResult processTxn(TxnHeader header, Record transaction, TxnDigest digest) {
        lastAppliedZxid = header.getZxid();
        return super.processTxn(header, transaction, isCopying.getAsBoolean() ? null : digest);
    }

    /** The log files lack the change of {@link ShardRecordRewriter}, so a follower that is far behind must copy the tree. */
    @Override
    public boolean isTxnLogSyncEnabled() {
        return false;
    }

    /** Applies the rest of the log at the end of a term. A commit that is still in progress would overwrite later ones. */
    @Override
    public long fastForwardDataBase() throws IOException {
        threads.joinWriters();
        return super.fastForwardDataBase();
    }

    /**
     * Call between two terms. A transaction can be applied without being logged: a leader proposes it first, and may have
     * stopped its log by the time that it appends. The next term would leave a gap there, so the tree is then discarded, and
     * ZooKeeper reloads it from the files.
     */
    void discardUnloggedChanges() {
        threads.joinWriters();
        if (lastAppliedZxid > lastAppendedZxid) {
            clear();
        }
        lastAppendedZxid = 0;
        lastAppliedZxid = 0;
    }
}
