package dev.knotwork.backup;

import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A prefix in a bucket of an S3 store. The client is given its endpoint, region and keys, and looks for nothing by itself: it reads
 * no profile, and asks no metadata service.
 */
public final class S3Place implements BackupPlace {
    public static final String SCHEME = "s3://";

    private static final Pattern NAME = Pattern.compile(SCHEME + "([a-z0-9][a-z0-9.-]{1,62})((/[^/]+)*)/?");
    private static final int PRECONDITION_FAILED = 412;
    private static final int INSUFFICIENT_STORAGE = 507;

    /** A timeout, a conflict between conditional writes, and too many requests. */
    private static final Set<Integer> PASSING = Set.of(408, 409, 429);

    /** Each pause is twice the last, so they make about a minute. */
    private static final int MOST_RETRIES = 7;

    private static final Duration FIRST_PAUSE = Duration.ofMillis(500);

    private final String text;
    private final String bucket;
    private final String prefix;
    private final S3Client client;
    private final Duration firstLimit;
    private volatile boolean hasAnswered;

    /** @param text {@code s3://BUCKET/PREFIX} */
    public S3Place(String text, Map<String, String> environment) {
        this(text, environment, Duration.ofMinutes(1));
    }

    /** @param firstLimit how long the first attempt at a request may take */
    S3Place(String text, Map<String, String> environment, Duration firstLimit) {
        this.firstLimit = firstLimit;
        Matcher parts = NAME.matcher(text);
        if (!parts.matches()) {
            throw new KnotworkException("Name a place in S3 as s3://BUCKET or s3://BUCKET/PREFIX, not " + text + ".");
        }
        this.text = text;
        bucket = parts.group(1);
        prefix = (parts.group(2) + "/").substring(1);
        client = S3Client.builder()
                .endpointOverride(endpoint(environment))
                .region(Region.of(required(environment, "AWS_REGION")))
                .credentialsProvider(StaticCredentialsProvider.create(keys(environment)))
                .defaultsMode(DefaultsMode.STANDARD) // AUTO would ask the metadata service.
                .overrideConfiguration(settings ->
                        settings.defaultProfileFile(ProfileFile.aggregator().build()))
                .forcePathStyle(true)
                .disableS3ExpressSessionAuth(true)
                // Many stores lack the newer checksums, and every object has one of ours.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .socketTimeout(Duration.ofMinutes(1))
                        .proxyConfiguration(proxy -> proxy.useEnvironmentVariablesValues(false)))
                .build();
    }

    private static URI endpoint(Map<String, String> environment) {
        String url = required(environment, "AWS_ENDPOINT_URL");
        try {
            URI endpoint = URI.create(url);
            if (url.matches("https?://.*") && endpoint.getHost() != null) {
                return endpoint;
            }
        } catch (IllegalArgumentException _) {
            // It is refused below.
        }
        throw new KnotworkException("AWS_ENDPOINT_URL must be of the form https://HOST or https://HOST:PORT.");
    }

    private static AwsCredentials keys(Map<String, String> environment) {
        String id = required(environment, "AWS_ACCESS_KEY_ID");
        String secret = required(environment, "AWS_SECRET_ACCESS_KEY");
        String token = environment.getOrDefault("AWS_SESSION_TOKEN", "");
        return token.isBlank()
                ? AwsBasicCredentials.create(id, secret)
                : AwsSessionCredentials.create(id, secret, token);
    }

    private static String required(Map<String, String> environment, String name) {
        String value = environment.getOrDefault(name, "");
        if (value.isBlank()) {
            throw new KnotworkException(name + " is not set. A place in S3 needs AWS_ENDPOINT_URL, AWS_REGION,"
                    + " AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.");
        }
        return value;
    }

    @Override
    public Map<String, Long> list(String kind) throws IOException {
        return ask(kind, () -> {
            Map<String, Long> lengths = new HashMap<>();
            client.listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix + kind + "/"))
                    .contents()
                    .forEach(object -> lengths.put(object.key().substring(prefix.length()), object.size()));
            return lengths;
        });
    }

    @Override
    public byte[] read(String name) throws IOException {
        return ask(
                name,
                () -> client.getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name))
                        .asByteArrayUnsafe());
    }

    @Override
    public void write(String name, byte[] bytes) throws IOException {
        ask(
                name,
                () -> client.putObject(
                        request -> request.bucket(bucket).key(prefix + name), RequestBody.fromBytes(bytes)));
    }

    @Override
    public boolean create(String name, byte[] bytes) throws IOException {
        boolean written = ask(name, () -> {
            try {
                client.putObject(
                        request -> request.bucket(bucket).key(prefix + name).ifNoneMatch("*"),
                        RequestBody.fromBytes(bytes));
                return true;
            } catch (S3Exception e) {
                if (e.statusCode() != PRECONDITION_FAILED) {
                    throw e;
                }
                return false;
            }
        });
        // The client repeats a request whose reply was lost, and may then have met its own object.
        return written || Arrays.equals(read(name), bytes);
    }

    @Override
    public void delete(String name) throws IOException {
        ask(name, () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
    }

    /** Repeats a request that fails in a way that may pass, unless the store has never answered. */
    private <T> T ask(String name, Supplier<T> request) throws IOException {
        Duration limit = firstLimit;
        for (int retries = 0; ; retries++) {
            try {
                T answer = attempt(request, limit);
                hasAnswered = true;
                return answer;
            } catch (NoSuchKeyException _) {
                throw new NoSuchFileException(SCHEME + bucket + "/" + prefix + name);
            } catch (TimeoutException e) {
                if (limit.compareTo(firstLimit.multipliedBy(4)) >= 0) {
                    throw new IOException(
                            "Cannot use " + text + ": a request has taken over " + limit.toSeconds() + " s", e);
                }
                limit = limit.multipliedBy(2); // The link may only be slow.
            } catch (SdkException | UncheckedIOException e) {
                String message = "Cannot use " + text + ": " + e.getMessage();
                if (e instanceof S3Exception refusal && isFull(refusal)) {
                    throw new Unwritten(message, e);
                } else if (retries >= MOST_RETRIES || !mayPass(e)) {
                    throw new IOException(message, e);
                }
                CoordinatorLinks.pause(FIRST_PAUSE.multipliedBy(1L << retries));
            }
        }
    }

    /** Stores differ in how they say so. */
    private static boolean isFull(S3Exception refusal) {
        return refusal.statusCode() == INSUFFICIENT_STORAGE
                || String.valueOf(refusal.awsErrorDetails().errorCode()).matches(".*(Quota|Full).*");
    }

    private boolean mayPass(RuntimeException failure) {
        return failure instanceof S3Exception refusal
                ? refusal.statusCode() >= 500 || PASSING.contains(refusal.statusCode())
                : hasAnswered;
    }

    /** A socket has no timeout for writes, but it closes when its virtual thread is interrupted. */
    private static <T> T attempt(Supplier<T> request, Duration limit) throws TimeoutException, InterruptedIOException {
        FutureTask<T> task = new FutureTask<>(request::get);
        Thread.startVirtualThread(task);
        try {
            return Objects.requireNonNull(task.get(limit.toMillis(), TimeUnit.MILLISECONDS));
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            task.cancel(true);
        }
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public String toString() {
        return text;
    }
}
