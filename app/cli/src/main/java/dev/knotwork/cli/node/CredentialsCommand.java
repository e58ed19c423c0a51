package dev.knotwork.cli.node;

import dev.knotwork.KnotworkException;
import dev.knotwork.net.Credentials;
import dev.knotwork.net.Issuer;
import dev.knotwork.net.Rotation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "credentials",
        header = "Creates the credentials for a cluster of several machines, or for one of its users.",
        description =
                "Writes D/node, for coordinators, hubs and operators, D/worker, for workers, and D/client, for those"
                        + " who run programs. Whoever holds any of them can run code on the cluster, so copy them privately."
                        + " D/authority has the key that issues users, and is given to nobody.")
public final class CredentialsCommand implements Runnable {
    @Option(names = "--dir", paramLabel = "D", required = true, description = "The folder to write them in.")
    Path dir = Path.of("");

    @Option(
            names = "--user",
            paramLabel = "NAME",
            description = "Adds one person's own folder, D/users/NAME, to the credentials in D.")
    @Nullable
    String user;

    @Option(
            names = "--rotate",
            paramLabel = "STEP",
            description =
                    "Replaces the authorities and every key in D, in three steps: trust, issue and drop. Hand out the"
                            + " folders after each. No process restarts.")
    Rotation.@Nullable Step rotate;

    @Override
    public void run() {
        if (rotate != null && user != null) {
            throw new KnotworkException("Give --rotate or --user, not both.");
        } else if (rotate != null) {
            rotate(rotate);
        } else if (user == null) {
            createCluster();
        } else {
            addUser(user);
        }
    }

    private void rotate(Rotation.Step step) {
        List<Path> changed = Rotation.take(dir, step);
        System.out.println("Copy these over their holders' folders, who take them up within 2 seconds:");
        changed.forEach(folder -> System.out.println("  " + folder));
        Path authority = dir.resolve("authority");
        if (step == Rotation.Step.ISSUE && Files.exists(authority)) {
            System.out.println(authority + " has a new key. If you keep that folder offline, keep this one instead.");
        }
        System.out.println(
                switch (step) {
                    case TRUST -> "Once all have them, go on with --rotate issue.";
                    case ISSUE -> "Once all have them, go on with --rotate drop, which shuts out every other folder.";
                    case DROP -> "That ends the rotation.";
                });
    }

    private void addUser(String name) {
        Issuer.Issued issued = Issuer.newUser(dir, name);
        System.out.printf("Give %s to %s, who sets %s to their copy.%n", issued.folder(), name, Credentials.VARIABLE);
        if (issued.upgraded()) {
            System.out.printf(
                    "The cluster does not know these users yet. Copy %s over that of each coordinator and hub, and restart them one at a time. Give %s to nobody.%n",
                    dir.resolve("node/ca.pem"), dir.resolve("authority"));
        }
    }

    private void createCluster() {
        Credentials.create(dir);
        System.out.printf(
                "Copy %s to each coordinator and hub, %s to each worker, and %s to those who share it. On every machine, set %s to its copy.%n"
                        + "With --user NAME, this command issues a person's own folder. Give %s to nobody.%n",
                dir.resolve("node"),
                dir.resolve("worker"),
                dir.resolve("client"),
                Credentials.VARIABLE,
                dir.resolve("authority"));
    }
}
