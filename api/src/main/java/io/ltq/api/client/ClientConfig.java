package io.ltq.api.client;

import java.time.Duration;

/** The settings that {@link LtqClient.Builder} documents. */
record ClientConfig(Duration responseTimeout, Duration silenceTimeout, Duration retryTimeout, Duration busyTimeout) {}
