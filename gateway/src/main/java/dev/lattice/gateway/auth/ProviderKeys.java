package dev.lattice.gateway.auth;

import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyType;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.source.JWKSetBasedJWKSource;
import com.nimbusds.jose.jwk.source.JWKSetCacheRefreshEvaluator;
import com.nimbusds.jose.jwk.source.JWKSetSource;
import com.nimbusds.jose.jwk.source.JWKSetUnavailableException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.ResourceRetriever;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An identity provider's signing keys, cached for 5 minutes and through outages. Only a fetch that began after a token arrived shows
 * that its key does not exist. Otherwise an unknown key throws, so that its token gets a retryable error.
 */
final class ProviderKeys implements JWKSource<SecurityContext> {
    private static final int TIMEOUT_MILLIS = 20_000;

    /** A caller occupies a thread that verifies tokens. A slower fetch continues, and a later caller takes its result. */
    static final Duration CALLER_TIMEOUT = Duration.ofSeconds(2);

    private static final int MAX_BYTES = 1 << 20;
    private static final Duration MIN_FETCH_INTERVAL = Duration.ofSeconds(5);
    private static final Duration OUTAGE_TOLERANCE = Duration.ofHours(1);
    private static final JWKSelector SIGNING_KEYS = new JWKSelector(new JWKMatcher.Builder()
            .keyTypes(KeyType.RSA, KeyType.EC)
            .keyUses(KeyUse.SIGNATURE, null)
            .build());
    private static final Executor FETCH_EXECUTOR =
            Executors.newCachedThreadPool(new DefaultThreadFactory("token-keys", true));
    private static final Logger LOGGER = LoggerFactory.getLogger(ProviderKeys.class);

    private final JWKSetSource<SecurityContext> cache;
    private final LongSupplier nanoClock;
    private final long startNanos;
    private final AtomicLong startedFetchCount = new AtomicLong();

    /** The value of {@link #startedFetchCount} from the start of the last successful fetch. */
    private volatile long successfulFetchNumber;

    ProviderKeys(URL url, LongSupplier nanoClock, Duration callerTimeout) {
        this.nanoClock = nanoClock;
        startNanos = nanoClock.getAsLong();
        JWKSource<SecurityContext> source = JWKSourceBuilder.create(new Fetcher(url, callerTimeout))
                .rateLimited(MIN_FETCH_INTERVAL.toMillis())
                .outageTolerant(OUTAGE_TOLERANCE.toMillis())
                .build();
        // The outermost layer would pass the wall clock to the others, and a step of it would move their deadlines.
        cache = ((JWKSetBasedJWKSource<SecurityContext>) source).getJWKSetSource();
    }

    @Override
    public List<JWK> get(JWKSelector selector, @Nullable SecurityContext context) throws KeySourceException {
        long earlierFetchCount = startedFetchCount.get();
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - startNanos);
        JWKSet cached = cache.getJWKSet(JWKSetCacheRefreshEvaluator.noRefresh(), nowMillis, context);
        List<JWK> keys = selector.select(cached);
        if (keys.isEmpty()) {
            keys = selector.select(
                    cache.getJWKSet(JWKSetCacheRefreshEvaluator.referenceComparison(cached), nowMillis, context));
        }
        if (keys.isEmpty() && successfulFetchNumber <= earlierFetchCount) {
            throw new KeySourceException(
                    "The key is not cached, and no fetch that began after the request has succeeded");
        }
        return keys;
    }

    /** Fetches the keys if none are cached. */
    boolean hasKeys() {
        try {
            return !get(SIGNING_KEYS, null).isEmpty();
        } catch (KeySourceException unavailable) {
            return false;
        }
    }

    /** Skips the keys that cannot be parsed, as RFC 7517, section 5, recommends. {@code JWKSet.parse} rejects them all. */
    private static JWKSet parseKeys(String json) throws ParseException {
        Map<String, Object> keySet = JSONObjectUtils.parse(json);
        List<Object> members = keySet == null ? null : JSONObjectUtils.getJSONArray(keySet, "keys");
        var keys = new ArrayList<JWK>();
        for (int index = 0; members != null && index < members.size(); index++) {
            try {
                keys.add(JWK.parse(JSONObjectUtils.getJSONObject(Map.of("key", members.get(index)), "key")));
            } catch (ParseException | RuntimeException exception) {
                LOGGER.warn("Skipping the token key at index={}: {}", index, exception.toString());
            }
        }
        return new JWKSet(keys);
    }

    private record Fetch(long number, CompletableFuture<JWKSet> keys) {}

    /** Treats a set without a signing key as an outage, so that it never replaces the cached keys. */
    private final class Fetcher implements JWKSetSource<SecurityContext> {
        private final ResourceRetriever retriever =
                new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_BYTES);
        private final URL url;
        private final Duration callerTimeout;
        private @Nullable Fetch pendingFetch;

        Fetcher(URL url, Duration callerTimeout) {
            this.url = url;
            this.callerTimeout = callerTimeout;
        }

        @Override
        public synchronized JWKSet getJWKSet(
                JWKSetCacheRefreshEvaluator evaluator, long nowMillis, SecurityContext context)
                throws KeySourceException {
            Fetch fetch = pendingFetch == null || pendingFetch.keys().isCompletedExceptionally()
                    ? new Fetch(
                            startedFetchCount.incrementAndGet(),
                            CompletableFuture.supplyAsync(this::fetchKeys, FETCH_EXECUTOR))
                    : pendingFetch;
            pendingFetch = fetch;
            try {
                JWKSet keys = fetch.keys().get(callerTimeout.toMillis(), TimeUnit.MILLISECONDS);
                pendingFetch = null;
                successfulFetchNumber = fetch.number();
                return keys;
            } catch (ExecutionException | TimeoutException exception) {
                throw new JWKSetUnavailableException("Cannot fetch url=" + url, exception);
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                throw new JWKSetUnavailableException("Interrupted while fetching url=" + url, exception);
            }
        }

        private JWKSet fetchKeys() {
            try {
                JWKSet keys = parseKeys(retriever.retrieveResource(url).getContent());
                if (SIGNING_KEYS.select(keys).isEmpty()) {
                    throw new ParseException("The key set has no usable RSA or EC signing key", 0);
                }
                return keys;
            } catch (IOException | ParseException exception) {
                LOGGER.warn("Cannot fetch the token key set: {}", exception.getMessage());
                throw new CompletionException(exception);
            }
        }

        @Override
        public void close() {}
    }
}
