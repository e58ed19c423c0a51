package dev.knotwork.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.list;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.UserMessage;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;

/** The page in Chromium. It leaves pictures in {@code target}, for a person to look at after changing the page. */
class PageTest {
    private static ChromeDriver browser;

    private final MadeUpCluster cluster = new MadeUpCluster(800);

    @AutoClose
    private Dashboard dashboard;

    @BeforeAll
    static void startBrowser() {
        Optional<File> chromium = onPath("chromium");
        Optional<File> driver = onPath("chromedriver");
        assumeTrue(chromium.isPresent() && driver.isPresent(), "chromium and chromedriver are not installed");
        ChromeOptions options = new ChromeOptions()
                .setBinary(chromium.get())
                .addArguments("--headless", "--window-size=1440,1300", "--disable-gpu", "--disable-quic")
                .addArguments(
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(driver.get())
                        .build(),
                options);
    }

    @AfterAll
    static void stopBrowser() {
        if (browser != null) {
            browser.quit();
        }
    }

    @BeforeEach
    void serve() throws IOException {
        dashboard = new Dashboard(DashboardTest.ANY_PORT, new Gate.ByToken(Token.random(), "127.0.0.1"), cluster);
    }

    @Test
    void itShowsEightHundredWorkersAndWhatTheyAreDoing() throws IOException {
        cluster.coordinators.set(3, MadeUpCluster.coordinator(4, true, true, 120 * MadeUpCluster.GB));
        browser.get(dashboard.page().toString());

        awaitText("#functions", "Model.price", "83%", "1.5 ms");
        assertThat(text("#runs")).contains("nightly.jar", "42%", "34M of 80M", "1 h 23 min", "≥ 26 s");
        awaitText("#profile", "53% of 800 slots", "A chain of 3 calls of Model.book", "Trade[id=207]", "4,000");
        assertThat(text("#profile")).containsSubsequence("Slowest calls", "first on its worker", "Trade[id=207]");
        assertThat(text("#coordinators")).contains("catching up", "120 GB free", "control");
        assertThat(text("#stalled")).contains("Model.value", "Curves.fit", "41 s");
        assertThat(text("#hot")).contains("Curves.fit", "20,000");
        assertThat(browser.findElements(By.cssSelector(".cell"))).hasSize(800);
        assertThat(find(".cell").getSize().getWidth()).isGreaterThanOrEqualTo(12);
        assertThat(find("#workers").getSize().getHeight()).isLessThan(500);

        new Actions(browser).moveToElement(find("[data-name='grid-777']")).perform();
        awaitText("#pointed", "grid-777", "of 1 slot");
        cluster.workers.remove("grid-800");
        cluster.lost.add(new Status.LostWorker("grid-800", "hub-10", 3));
        browser.navigate().refresh();
        awaitText("#workers", "lost (1)");
        awaitText("#problems", "Lost in the last two minutes: grid-800.");
        keepPicture("800-workers");
        Files.write(Path.of("target", "profile.png"), find("#profile").getScreenshotAs(OutputType.BYTES));

        find("#find").sendKeys("GRID-12");
        assertThat(browser.findElements(By.cssSelector(".cell:not(.faded)"))).hasSize(11);
        assertThat(browser.executeScript("return performance.getEntriesByType('resource').map(it => it.name)"))
                .asInstanceOf(list(String.class))
                .allMatch(url -> url.startsWith(dashboard.page().toString()));
    }

    @Test
    void runsShowHowFarTheyCameAndHowTheyEnded() {
        browser.get(dashboard.page().toString().replaceFirst("/$", ""));

        awaitText("#runs tr:has(a[href='#1'])", "1%", "410 of 40,000", "cancelled");
        assertThat(text("#runs tr:has(a[href='#5'])")).contains("cancelled").doesNotContain("100%");
        assertThat(text("#runs tr.abandoned")).contains("abandoned").doesNotContain("100%");
        assertThat(text("#runs tr.waiting")).contains("waiting").doesNotContain("100%");
        assertThat(text("#runs tr.failed")).contains("failed").doesNotContain("100%");
        assertThat(text("#runs tr:has(a[href='#4'])"))
                .contains("31,400 calls run")
                .doesNotContain("0%");
    }

    @Test
    void everyRunIsListedWithWhatIsKnownOfItsEnd() throws IOException {
        List<Status.Run> listed = new ArrayList<>();
        listed.add(new Status.Run("a", "killed", "ito", Status.State.DETACHED, 862, 800, 4000, 5, 1, 7, 31));
        listed.add(new Status.Run("b", "cut off", "ito", Status.State.ABANDONED, 4, 4, 4, 5, 1, 7, 0));
        for (int id = 10; id < 35; id++) {
            listed.add(new Status.Run("" + id, "bad", "ito", Status.State.FAILED, 4, 4, 4, 5, 1, 7, 0));
        }
        dashboard.close();
        ClusterQuestions source = new Listing(cluster.status(), listed, cluster.revoked());
        dashboard = new Dashboard(DashboardTest.ANY_PORT, new Gate.ByToken(Token.random(), "127.0.0.1"), source);
        browser.get(dashboard.page() + "#10");

        awaitText("#functions", "standard error", "knotwork fetch 10", "knotwork logs 10");
        assertThat(browser.findElements(By.cssSelector("#runs tbody tr"))).hasSameSizeAs(listed);
        assertThat(text("#runs tr.detached")).contains("20%", "800 of 4,000", "2.0 s");
        assertThat(text("#runs tr.abandoned")).contains("end unknown", "≥ 7.0 s");
        keepPicture("ended-runs");

        find("#runs a[href='#11']").click();
        awaitText("#functions", "java.lang.Error: <b>no curve");
        assertThat(text("#functions")).doesNotContain("standard error");
    }

    @Test
    void theResultsOfAShardWithoutALeaderAreNotCountedAsNone() {
        cluster.leaders.replaceAll(_ -> "");
        browser.get(dashboard.page().toString());

        awaitText("#figures", "Saved resultsunknown", "no leader in");
    }

    @Test
    void itFitsAPhone() throws IOException {
        Map<String, Object> phone = Map.of("width", 360, "height", 1600, "deviceScaleFactor", 1, "mobile", true);
        browser.executeCdpCommand("Emulation.setDeviceMetricsOverride", phone);
        try {
            browser.get(dashboard.page().toString());
            awaitText("#functions", "Model.price");
            keepPicture("phone");

            assertThat(browser.executeScript("return document.documentElement.scrollWidth"))
                    .isEqualTo(360L);
            assertThat(find("#runs tr.running").getText()).contains("running", "left");
            assertThat(find("#functions td").getSize().getWidth()).isGreaterThan(300);
            assertThat(browser.findElements(By.cssSelector("#runs td, #functions td")))
                    .isNotEmpty()
                    .allSatisfy(cell -> assertThat(
                                    cell.getRect().getX() + cell.getRect().getWidth())
                            .isLessThan(360));
        } finally {
            browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }

    @Test
    void usersTextStaysText() throws IOException {
        String markup = "\"'><img id=planted src=x><script>document.title='ran'</script>&amp;";
        cluster.usersText = markup + "W".repeat(500);
        cluster.workers.subList(12, 800).clear();
        cluster.workers.add(cluster.usersText);
        browser.get(dashboard.page().toString());
        awaitText("#runs", markup);

        find("#runs a[href='#" + MadeUpCluster.SMALL + "']").click();

        awaitText("#functions", "Model.hedge" + markup);
        Stream.of("#stalled", "#hot", "#workers")
                .forEach(part -> assertThat(text(part)).contains(markup));
        assertThat(browser.findElements(By.cssSelector("#planted, body script")))
                .isEmpty();
        assertThat(browser.getTitle()).isEqualTo("Knotwork");
        assertThat(browser.executeScript("return document.documentElement.scrollWidth <= innerWidth"))
                .isEqualTo(true);
        keepPicture("long-names");
    }

    @Test
    void itSaysWhenItCannotSeeTheCluster() throws IOException {
        cluster.outage = "Cannot connect to the cluster.";
        browser.get(dashboard.page().toString());
        awaitText("#problems", cluster.outage);
        assertThat(find("main").isDisplayed()).isFalse();

        cluster.outage = "";
        awaitText("#level", "Healthy");
        assertThat(find("#problems").isDisplayed()).isFalse();

        cluster.outage = "The cluster has no leader.";
        awaitText("#problems", cluster.outage, "out of date");
        assertThat(browser.getTitle()).startsWith("Unavailable");
        assertThat(text("#coordinators")).contains("unknown").doesNotContain("voting", "control");
        keepPicture("no-majority");

        dashboard.close();
        awaitText("#problems", "lost its server");
    }

    private record Listing(Status status, List<Status.Run> runs, UserMessage.Revoked revoked)
            implements ClusterQuestions {
        @Override
        public RunSummary run(String id) {
            return new RunSummary(
                    runs.stream().filter(run -> run.id().equals(id)).findAny().orElseThrow(),
                    List.of(),
                    List.of(),
                    id.equals("11") ? "java.lang.Error: <b>no curve" : "");
        }
    }

    private static WebElement find(String selector) {
        return browser.findElement(By.cssSelector(selector));
    }

    private static String text(String selector) {
        return find(selector).getDomProperty("textContent");
    }

    /** The page counts as loaded before the server's first answer, so the element itself may be yet to come. */
    private static void awaitText(String selector, String... parts) {
        await().atMost(Duration.ofMinutes(1))
                .ignoreException(NoSuchElementException.class)
                .untilAsserted(() -> assertThat(text(selector)).contains(parts));
    }

    private static void keepPicture(String name) throws IOException {
        Files.write(Path.of("target", name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
    }

    private static Optional<File> onPath(String program) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(dir -> new File(dir, program))
                .filter(File::canExecute)
                .findFirst();
    }
}
