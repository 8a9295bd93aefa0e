package dev.lattice.cli.bench;

import dev.lattice.loadgen.BenchJson;
import dev.lattice.loadgen.workload.RunPlan;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The connection between a run's leader and one generator. It carries, in order: the assignment, the generator's notice
 * that its clients are open, the start time, and the result.
 */
final class RunLink implements Closeable {
    /** How long the leader and the generators wait for each other to start. */
    static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);

    private static final long RETRY_INTERVAL_MILLIS = 500;

    record Assignment(RunPlan plan, int generatorIndex) {}

    private final Socket socket;
    private final DataInputStream input;
    private final DataOutputStream output;

    RunLink(Socket socket) throws IOException {
        this.socket = socket;
        input = new DataInputStream(socket.getInputStream());
        output = new DataOutputStream(socket.getOutputStream());
    }

    static RunLink connectToLeader(InetSocketAddress address) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + JOIN_TIMEOUT.toNanos();
        while (true) {
            try {
                return new RunLink(new Socket(address.getHostString(), address.getPort()));
            } catch (ConnectException exception) {
                if (System.nanoTime() > deadlineNanos) {
                    throw new IOException("No benchmark listens on --leader=" + address, exception);
                }
                Thread.sleep(RETRY_INTERVAL_MILLIS);
            }
        }
    }

    void sendAssignment(Assignment assignment) throws IOException {
        sendBytes(BenchJson.MAPPER.writeValueAsBytes(assignment));
    }

    Assignment receiveAssignment() throws IOException {
        return BenchJson.MAPPER.readValue(receiveBytes(), Assignment.class);
    }

    /** Tells the leader that this generator's clients are open, and returns the start time once all generators have. */
    long exchangeStartTime() throws IOException {
        output.writeBoolean(true);
        return input.readLong();
    }

    void waitUntilClientsOpen() throws IOException {
        input.readBoolean();
    }

    void sendStartTime(long startEpochMillis) throws IOException {
        output.writeLong(startEpochMillis);
    }

    void sendResult(byte[] result) throws IOException {
        sendBytes(result);
    }

    Path receiveResult(Path file) throws IOException {
        return Files.write(file, receiveBytes());
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void sendBytes(byte[] bytes) throws IOException {
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    private byte[] receiveBytes() throws IOException {
        var bytes = new byte[input.readInt()];
        input.readFully(bytes);
        return bytes;
    }
}
