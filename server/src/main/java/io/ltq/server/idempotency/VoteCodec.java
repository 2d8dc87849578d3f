package io.ltq.server.idempotency;

import io.ltq.cluster.peer.transport.Frames;
import io.ltq.server.idempotency.RegistrarCalls.Proposal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The form of a proposal and of its vote on a peer connection. A reader ignores bytes behind the fields that it knows. */
final class VoteCodec {
    private VoteCodec() {}

    static byte[] encodeProposal(Proposal proposal) {
        ByteBuf output = writeBinding(proposal.binding());
        writeIds(output, proposal.staleIds());
        writeIds(output, proposal.registrarIds());
        return ByteBufUtil.getBytes(output.writeLong(proposal.maxAgeMillis()).writeBoolean(proposal.isStrict()));
    }

    static Proposal decodeProposal(byte[] bytes) {
        ByteBuf input = Unpooled.wrappedBuffer(bytes);
        return new Proposal(
                readBinding(input), Set.copyOf(readIds(input)), readIds(input), input.readLong(), input.readBoolean());
    }

    static byte[] encodeVote(KeyBinding vote) {
        return ByteBufUtil.getBytes(writeBinding(vote));
    }

    static KeyBinding decodeVote(byte[] bytes) {
        return readBinding(Unpooled.wrappedBuffer(bytes));
    }

    private static ByteBuf writeBinding(KeyBinding binding) {
        ByteBuf output = Unpooled.buffer()
                .writeLong(binding.key().getMostSignificantBits())
                .writeLong(binding.key().getLeastSignificantBits());
        Frames.writeString(output, binding.queryId());
        return output.writeLong(binding.createdAtMillis())
                .writeLong(binding.lifetimeMillis())
                .writeLong(binding.userHash())
                .writeBoolean(binding.isProof());
    }

    private static KeyBinding readBinding(ByteBuf input) {
        return new KeyBinding(
                new UUID(input.readLong(), input.readLong()),
                Frames.readString(input),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readBoolean());
    }

    private static void writeIds(ByteBuf output, Collection<String> ids) {
        output.writeInt(ids.size());
        ids.forEach(id -> Frames.writeString(output, id));
    }

    private static List<String> readIds(ByteBuf input) {
        List<String> ids = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
            ids.add(Frames.readString(input));
        }
        return ids;
    }
}
