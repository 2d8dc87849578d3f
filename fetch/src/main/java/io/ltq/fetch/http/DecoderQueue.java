package io.ltq.fetch.http;

import io.ltq.engine.spi.KeyedSequencer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Passes one event loop's large bodies to the decoder threads. Users take turns, and a body that no query needs any more
 * is not decoded. Confined to its event loop.
 */
final class DecoderQueue {
    private final Executor eventLoop;
    private final Executor decoders;
    private final KeyedSequencer<String> sequencer;

    DecoderQueue(Executor eventLoop, Executor decoders) {
        this.eventLoop = eventLoop;
        this.decoders = decoders;
        sequencer = new KeyedSequencer<>(eventLoop);
    }

    /** Calls {@code isNeeded} and {@code consumer} on the event loop. {@code fallback} is the result if {@code decoding} throws. */
    void decodeBody(
            String user,
            BooleanSupplier isNeeded,
            Supplier<ContentDecoder.Result> decoding,
            ContentDecoder.Result fallback,
            Consumer<ContentDecoder.Result> consumer) {
        sequencer.submitTask(
                user,
                () -> isNeeded.getAsBoolean()
                        ? CompletableFuture.supplyAsync(decoding, decoders)
                                .exceptionally(outOfMemory -> fallback)
                                .thenAcceptAsync(consumer, eventLoop)
                        : CompletableFuture.runAsync(
                                () -> consumer.accept(new ContentDecoder.Result(null, Failure.UNNEEDED)), eventLoop));
    }
}
