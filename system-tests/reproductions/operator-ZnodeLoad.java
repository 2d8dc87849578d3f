import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Writes heartbeats and ledgers, like 60 nodes, through each coordinator in the arguments until standard input ends. Then
 * prints how many znodes each coordinator has, and in how many it differs from the first.
 */
class ZnodeLoad {
    private static final int HEARTBEAT_COUNT = 60;
    private static final int LEDGER_COUNT = 3000;
    private static final int MAX_OPEN_WRITES = 20;

    public static void main(String[] addresses) throws Exception {
        List<ZooKeeper> clients = new ArrayList<>();
        for (String address : addresses) {
            clients.add(new ZooKeeper(address, 30_000, event -> {}));
        }
        List<Op> creations = new ArrayList<>(List.of(createZnode("/ledgers"), createZnode("/members")));
        for (int index = 0; index < LEDGER_COUNT; index++) {
            creations.add(createZnode(index < HEARTBEAT_COUNT ? "/members/" + index : "/ledgers/" + index));
        }
        clients.get(0).multi(creations);
        System.out.println("writing");

        Semaphore[] permits = new Semaphore[clients.size()];
        Arrays.setAll(permits, index -> new Semaphore(MAX_OPEN_WRITES));
        CompletableFuture<?> endOfInput = CompletableFuture.runAsync(() -> new Scanner(System.in).hasNext());
        for (int sequence = 0; !endOfInput.isDone(); sequence++, Thread.sleep(1)) {
            int clientIndex = sequence % clients.size();
            if (!clients.get(clientIndex).getState().isAlive()) {
                clients.set(clientIndex, new ZooKeeper(addresses[clientIndex], 30_000, event -> {}));
            }
            if (permits[clientIndex].tryAcquire()) {
                clients.get(clientIndex)
                        .multi(createWrite(sequence), (code, path, context, results) -> permits[clientIndex].release(), null);
            }
        }
        for (Semaphore clientPermits : permits) {
            clientPermits.acquire(MAX_OPEN_WRITES);
        }

        Set<String> firstTree = readTree(addresses[0]);
        for (String address : addresses) {
            Set<String> tree = readTree(address);
            long differenceCount = tree.stream().filter(znode -> !firstTree.contains(znode)).count()
                    + firstTree.stream().filter(znode -> !tree.contains(znode)).count();
            System.out.println("znodes=" + tree.size() + " differences=" + differenceCount);
        }
        System.exit(0);
    }

    /** Some writes fail, as a creation of an existing znode does in a cluster. */
    private static List<Op> createWrite(int sequence) {
        String ledgerPath = "/ledgers/" + (sequence / 10 * 7919L) % 101;
        byte[] data = Integer.toString(sequence).getBytes();
        return switch (sequence % 10) {
            case 0 -> List.of(sequence % 20 == 0 ? createZnode(ledgerPath) : Op.delete(ledgerPath, -1));
            case 1 -> List.of(Op.setData(ledgerPath, data, -1));
            default -> List.of(Op.check("/members", 0), Op.setData("/members/" + sequence % HEARTBEAT_COUNT, data, -1));
        };
    }

    private static Op createZnode(String path) {
        return Op.create(path, new byte[200], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    }

    /** Returns the path, data and {@code Stat} of each znode at the coordinator at {@code address}. */
    private static Set<String> readTree(String address) throws Exception {
        Set<String> znodes = new TreeSet<>();
        try (ZooKeeper client = new ZooKeeper(address, 30_000, event -> {})) {
            client.sync("/");
            for (String root : List.of("/ledgers", "/members")) {
                for (String path : ZKUtil.listSubTreeBFS(client, root)) {
                    Stat stat = new Stat();
                    znodes.add(path + " " + Arrays.toString(client.getData(path, false, stat)) + " " + stat);
                }
            }
        }
        return znodes;
    }
}
