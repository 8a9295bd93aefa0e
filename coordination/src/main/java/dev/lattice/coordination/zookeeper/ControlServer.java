package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's HTTP endpoint for its peers and for operators. It works while ZooKeeper does not. The JDK's
 * HTTPS server is not used, because it resolves the name of each client.
 */
final class ControlServer implements AutoCloseable {
    static final String REPORT_PATH = "/v1/report";
    static final String DATABASE_PATH = "/v1/database";
    static final String ELECTION_STOP_PATH = "/v1/election-stop";
    static final String GENERATIONS_PATH = "/v1/generations";
    static final String LOST_MEMBERS_PATH = "/v1/lost-members";

    private static final Logger LOGGER = LoggerFactory.getLogger(ControlServer.class);
    private static final int THREAD_COUNT = 8;
    private static final int MAX_QUEUED_REQUESTS = 256;
    private static final int MAX_BODY_BYTES = 4_096;
    private static final int IDLE_TIMEOUT_SECONDS = 30;

    private final Ensemble ensemble;
    private final MemberSupervisor supervisor;
    private final NettyEventLoop loop = new NettyEventLoop("coordinator-control-io");
    private final ExecutorService executor = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
            new DefaultThreadFactory("coordinator-control", true));

    ControlServer(Ensemble ensemble, MemberAddress self, MemberSupervisor supervisor) throws IOException {
        this.ensemble = ensemble;
        this.supervisor = supervisor;

        SslContext tls =
                ensemble.credentials() == null ? null : ensemble.credentials().createServerContext();
        ChannelFuture binding = new ServerBootstrap()
                .group(loop.getNettyLoop())
                .channel(NettyTransport.getServerChannelClass())
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(),
                                        new HttpServerKeepAliveHandler(),
                                        new HttpObjectAggregator(MAX_BODY_BYTES),
                                        new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
                                        new RequestHandler());
                    }
                })
                .bind(new InetSocketAddress(self.host(), self.getControlPort()))
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new IOException(binding.cause().getMessage(), binding.cause());
        }
    }

    @Override
    public void close() {
        loop.close();
        executor.shutdown();
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            if (request.decoderResult().isFailure()) {
                context.close();
                return;
            }
            String route = request.method() + " " + request.uri();
            byte[] body = ByteBufUtil.getBytes(request.content());
            executor.execute(() -> context.writeAndFlush(createResponse(executeRequest(route, body))));
        }

        /** A refused certificate, a timeout or a full queue. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOGGER.debug("Closing a control connection: {}", cause.toString());
            context.close();
        }
    }

    private FullHttpResponse createResponse(int status) {
        byte[] body = Json.encodeValue(supervisor.getReport());
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return response;
    }

    private int executeRequest(String route, byte[] body) {
        try {
            switch (route) {
                case "GET " + REPORT_PATH -> {}
                case "PUT " + DATABASE_PATH -> supervisor.initializeDisk();
                case "PUT " + ELECTION_STOP_PATH -> supervisor.stopElection();
                case "PUT " + GENERATIONS_PATH -> supervisor.startNewGenerations();
                case "PUT " + LOST_MEMBERS_PATH ->
                    supervisor.setLostMembers(Arrays.stream(new String(body, StandardCharsets.UTF_8).split(","))
                            .map(ensemble::getMember)
                            .collect(Collectors.toSet()));
                default -> {
                    return HttpURLConnection.HTTP_NOT_FOUND;
                }
            }
            return HttpURLConnection.HTTP_OK;
        } catch (IllegalArgumentException | UncheckedIOException exception) {
            return HttpURLConnection.HTTP_BAD_REQUEST;
        } catch (IOException exception) {
            LOGGER.error("Control request '{}' failed", route, exception);
            return HttpURLConnection.HTTP_INTERNAL_ERROR;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return HttpURLConnection.HTTP_UNAVAILABLE;
        }
    }
}
