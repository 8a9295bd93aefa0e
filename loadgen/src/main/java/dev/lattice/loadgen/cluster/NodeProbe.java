package dev.lattice.loadgen.cluster;

import dev.lattice.loadgen.cluster.ClusterControl.Node;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Reads the readiness and the metrics of nodes, which may be down or paused. */
final class NodeProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final HttpClient client = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(TIMEOUT)
            .build();

    /** Returns the node's answer, or the failure of the request, unless it is ready. */
    Optional<String> findUnreadyReason(Node node) throws InterruptedException {
        try {
            HttpResponse<String> response = sendRequest(node.metricsUrl().resolve("/readyz"));
            return response.statusCode() == 200
                    ? Optional.empty()
                    : Optional.of(response.body().strip());
        } catch (IOException unreachable) {
            return Optional.of(unreachable.toString());
        }
    }

    /** Returns the value of each series, keyed by name and labels; nothing if the node does not answer. */
    Map<String, Double> readMetrics(Node node) throws InterruptedException {
        return readMetrics(node.metricsUrl());
    }

    Map<String, Double> readMetrics(URI metricsUrl) throws InterruptedException {
        var values = new HashMap<String, Double>();
        for (String line : fetchBody(metricsUrl).orElse("").lines().toList()) {
            int valueIndex = line.lastIndexOf(' ');
            if (valueIndex > 0 && !line.startsWith("#") && !line.endsWith("Inf")) {
                values.put(line.substring(0, valueIndex), Double.parseDouble(line.substring(valueIndex + 1)));
            }
        }
        return values;
    }

    /** Sums the series of the metric {@code name} whose labels contain {@code labelText}. */
    static double sumSeries(Map<String, Double> metrics, String name, String labelText) {
        return metrics.entrySet().stream()
                .filter(series -> getMetricName(series.getKey()).equals(name)
                        && series.getKey().contains(labelText))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    static String getMetricName(String series) {
        int labelsIndex = series.indexOf('{');
        return labelsIndex < 0 ? series : series.substring(0, labelsIndex);
    }

    private Optional<String> fetchBody(URI url) throws InterruptedException {
        try {
            HttpResponse<String> response = sendRequest(url);
            return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
        } catch (IOException unreachable) {
            return Optional.empty();
        }
    }

    private HttpResponse<String> sendRequest(URI url) throws IOException, InterruptedException {
        return client.send(HttpRequest.newBuilder(url).timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
    }
}
