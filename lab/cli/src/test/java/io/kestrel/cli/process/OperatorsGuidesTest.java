package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.process.Terminal.Job;
import io.kestrel.client.KestrelClient;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.model.AppendResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator who types what the documents say gets a cluster, and takes it through its life. */
@SuppressWarnings("NullAway.Init")
class OperatorsGuidesTest extends RealProcessTest {
    private static final String READY = "is ready, at position";
    private static final String PATIENTLY = " --timeout " + PATIENCE.toSeconds();
    private static final int[] FOUNDERS = {1, 2, 3};

    private final Guide operations = new Guide("docs/operations.md");
    private final Guide security = new Guide("docs/security.md");
    private final Guide membership = new Guide("docs/membership.md");
    private final Guide recovery = new Guide("docs/recovery.md");
    private final Map<Integer, Job> voters = new TreeMap<>();
    private Terminal terminal;

    @BeforeEach
    void openTerminal() throws IOException {
        terminal = closedAfterwards(new Terminal(dir));
    }

    @Test
    void fromTheCertificatesToARestore() throws IOException {
        makeAndHandOutSecrets();
        found();
        sellWithANewToken();
        addAReadReplica();
        backUp();
        changeTheVoters();
        loseAMachineForGood();
        restore();

        for (Guide guide : List.of(operations, security, recovery))
            assertThat(guide.notTaken()).as("never run from %s", guide).isEmpty();
        assertThat(membership.notTaken()).singleElement().asString().startsWith("./kestrel up");
    }

    @Test
    void aLocalClusterWithReadReplicas() {
        Job up = terminal.start(membership.take("./kestrel up") + " --base-port 0")
                .awaitSaying("\nready");

        assertThat(ask(membership.take("kestrel member list"))).contains("r4", "r5");
        up.stop();
    }

    private void makeAndHandOutSecrets() throws IOException {
        terminal.run(security.take("kestrel certs"));
        terminal.run("kestrel certs --cluster tickets --voter n4=10.0.0.4 n5=10.0.0.5");
        terminal.run(membership.take("kestrel certs"));
        Folders.copy(dir.resolve("secrets"), Files.createDirectories(dir.resolve("etc/kestrel")));
        terminal.run("cp secrets/ca.pem secrets/admin.token secrets/read.token .");
    }

    private void found() throws IOException {
        startVoters(FOUNDERS);
        init(security.take("kestrel init"));
        voters.values().forEach(voter -> voter.awaitSaying(READY));
        String curl = security.take("curl");
        if (terminal.start("curl --version").awaitEnd().exitCode() == 0)
            assertThat(terminal.run(curl)).contains("\"node\":\"n1\"");

        terminal.export("KESTREL_CA", "ca.pem");
        terminal.export("KESTREL_TOKEN_FILE", "admin.token");
        terminal.export("KESTREL_CONNECT", "10.0.0.1:50051");
        Job again = terminal.start(membership.take("kestrel init").replace("ANY-VOTER", "10.0.0.2:50051") + PATIENTLY);
        assertThat(again.awaitEnd().err()).contains("already founded");
    }

    private void sellWithANewToken() throws IOException {
        terminal.run(security.take("kestrel token add"));
        terminal.run(security.take("kestrel token add mailer"));
        handOutTokens();
        voters.values().forEach(voter -> voter.awaitSaying("box-office"));
        voters.values().forEach(voter -> voter.awaitSaying("read-types=SeatPaid rate=500"));

        security.requireJavaIsCopiedIn(getClass());
        List<String> addresses = List.of(terminal.localise("10.0.0.1:50051"));
        Path caPem = dir.resolve("ca.pem");
        String secret = Files.readString(dir.resolve("box-office.token")).strip();
        KestrelClient client =
                KestrelClient.builder(addresses).tls(caPem).token(secret).build();
        try (client) {
            var sale = sale("A1", "ada");
            await("the sale", () -> client.append(sale) instanceof AppendResult.Committed);
        }

        terminal.run(security.take("kestrel token revoke"));
        assertThat(dir.resolve("secrets/tokens")).content().doesNotContain("box-office");
    }

    private void handOutTokens() {
        terminal.run("cp secrets/tokens /etc/kestrel/tokens.new");
        terminal.run("mv /etc/kestrel/tokens.new /etc/kestrel/tokens");
    }

    private void addAReadReplica() {
        Job replica = terminal.start(onMachine("r17", membership.take("kestrel node")));
        replica.awaitSaying(READY + " 1").stop();
    }

    private void backUp() {
        ask(operations.take("kestrel backup"));
        ask(recovery.take("kestrel verify"));
    }

    private void changeTheVoters() throws IOException {
        startVoters(4, 5);
        ask(membership.take("kestrel member add"));
        ask(membership.take("kestrel member remove"));
        ask(membership.take("kestrel member replace"));
        ask(membership.take("kestrel member transfer-leader"));

        String members = ask(membership.take("kestrel member list"));
        assertThat(members).contains("n1", "n3", "n5").doesNotContain("n2", "n4");
        stopVoters(2, 4);
    }

    private void loseAMachineForGood() throws IOException {
        stopVoters(5, 3);
        // As if its machine had rebooted.
        SealDirectory.usual().removeSealsOf(dir.resolve("var/lib/kestrel/n3"));
        startVoters(3);
        voter(3).awaitSaying("an old copy of a disk would look the same");

        ask(recovery.take("kestrel member vouch").replace("NODE", "10.0.0.1:50051"));

        voter(3).awaitSaying(READY);
        assertThat(ask("kestrel append SeatSold --tag seat:A2")).contains("Committed at 2");
    }

    private void restore() throws IOException {
        ask("kestrel rule set one-a-seat --tag-prefix seat: --at-most 1 --taken SeatSold");
        ask(operations.take("kestrel rule list --json"));
        stopVoters(1, 3);
        terminal.run(onMachine("n1", recovery.take("kestrel verify --data")));
        Folders.delete(dir.resolve("var"));
        for (int number : FOUNDERS) terminal.run(onMachine("n" + number, operations.take("kestrel restore")));
        aVoterThatWasAddedFoundsNoClusterOfItsOwn();
        startVoters(FOUNDERS);

        init(operations.take("kestrel init"));

        voters.values().forEach(voter -> voter.awaitSaying(READY));
        assertThat(ask("kestrel read")).contains("seat:A1").doesNotContain("seat:A2");
        terminal.start("kestrel append SeatSold --tag seat:A1" + PATIENTLY)
                .awaitEnd()
                .endedWith(ExitCode.DECLINED);
        ask(operations.take("kestrel rule check"));
    }

    private void aVoterThatWasAddedFoundsNoClusterOfItsOwn() throws IOException {
        terminal.run(onMachine("n5", operations.take("kestrel restore")));
        Path settings = dir.resolve("n5.conf");
        Files.writeString(settings, Files.readString(settings).replaceAll("(?m)^ *voters .*\n", ""));
        Job added = terminal.start("kestrel node --config n5.conf").awaitSaying("is up");

        CommandRun init = terminal.start("kestrel init --connect 10.0.0.5:50051" + PATIENTLY)
                .awaitEnd();

        assertThat(init.endedWith(ExitCode.INVALID).err()).contains("has no --voters");
        added.stop();
    }

    private String ask(String command) {
        return terminal.run(command + PATIENTLY);
    }

    /** On busy cores the voters may not have met yet. The guide says to run it again then. */
    private void init(String command) {
        await("the founding", () -> {
            CommandRun run = terminal.start(command + PATIENTLY).awaitEnd();
            if (run.exitCode() == ExitCode.UNAVAILABLE) return false;
            if (!run.err().contains("already founded")) run.succeeded();
            return true;
        });
    }

    /** Each has the settings that the guide shows for the first, with its own name and address. */
    private void startVoters(int... numbers) throws IOException {
        for (int number : numbers) {
            String id = "n" + number;
            String settings = operations
                    .block("id ")
                    .replaceAll("(?m)\\bn1$", id)
                    .replace("= 10.0.0.1:", "= 10.0.0." + number + ":");
            Files.writeString(dir.resolve(id + ".conf"), terminal.localise(onMachine(id, settings)));
            voters.put(
                    number,
                    terminal.start(operations.take("kestrel node --config").replace("FILE", id + ".conf")));
        }
        for (int number : numbers) voter(number).awaitSaying("is up");
    }

    private void stopVoters(int... numbers) {
        for (int number : numbers) {
            assertThat(voter(number).stop().exitCode()).isEqualTo(ExitCode.OK);
            voters.remove(number);
        }
    }

    private Job voter(int number) {
        return Objects.requireNonNull(voters.get(number));
    }

    private static String onMachine(String id, String text) {
        return text.replace("/var/lib/kestrel", "/var/lib/kestrel/" + id);
    }
}
