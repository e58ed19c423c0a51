package dev.knotwork.coordinator.shard;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.SectionMessage.Relayed;
import dev.knotwork.protocol.SectionMessage.Verdict;
import dev.knotwork.protocol.relay.Patience;

/** A worker that sends sections, as its shard's leader sees it: a link that leads through a hub. */
final class RemoteWorker implements Link {
    final Link hub;
    final int number;
    final Verdicts grants = new Verdicts(false);
    final Verdicts wins = new Verdicts(true);

    /** Its hub says so. */
    boolean late;

    /** Whether the desk has it among those that may be owed a verdict. */
    boolean listed;

    private final SectionDesk desk;

    RemoteWorker(SectionDesk desk, Link hub, int number) {
        this.desk = desk;
        this.hub = hub;
        this.number = number;
    }

    /** Joins the answers to consecutive claims, or commits, into verdicts. */
    final class Verdicts {
        private final boolean areWins;

        /** The number after the last that has come. */
        private int received;

        private boolean hasReceived;

        /** How many lone claims may yet get a verdict. */
        private int expected;

        /** The verdict that is being gathered. All numbers before its first have been passed. */
        private int first;

        private int count;
        private int checksum;

        private Verdicts(boolean areWins) {
            this.areWins = areWins;
        }

        void received(int itsNumber) {
            if (!hasReceived) {
                hasReceived = true;
                first = itsNumber;
            }
            received = itsNumber + 1;
        }

        void expect() {
            expected++;
        }

        /** One that was expected will be answered by key. */
        void withdraw() {
            expected--;
            desk.list(RemoteWorker.this);
        }

        /** Answers one that was expected. Returns false if a later one has passed it, so that it must be answered by key. */
        boolean give(int itsNumber, long low) {
            withdraw();
            int skipped = itsNumber - (first + count);
            if (skipped < 0) {
                return false;
            }
            if (skipped > 0) {
                flush();
                first = itsNumber;
            }
            count++;
            checksum = Verdict.checksumWith(checksum, low);
            return true;
        }

        void flush() {
            if (count > 0) {
                sendVerdict();
            }
        }

        /** Lets the worker forget the last ones, if all of those are answered by key. */
        void passRest() {
            if (expected == 0 && first != received) {
                first = received;
                sendVerdict();
            }
        }

        private void sendVerdict() {
            hub.send(
                    new Verdict(number, desk.shard, areWins, first, count, checksum),
                    Patience.inBulk(Patience.downTo(hub)));
            first += count;
            count = 0;
            checksum = 0;
        }
    }

    /** A grant goes before any later word on its key. */
    @Override
    public void send(Message message, long patienceNanos) {
        grants.flush();
        hub.send(new Relayed(number, (KeyMessage) message), Patience.inBulk(patienceNanos));
    }

    @Override
    public Hello hello() {
        return hub.hello();
    }

    @Override
    public long patience() {
        return hub.patience();
    }

    @Override
    public long quietNanos() {
        return hub.quietNanos();
    }

    @Override
    public boolean isBackedUp() {
        return hub.isBackedUp();
    }

    @Override
    public void pace(long nanos) {
        hub.pace(nanos);
    }

    @Override
    public void close() {
        hub.close();
    }
}
