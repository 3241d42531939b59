package io.kestrel.cli.process;

import io.kestrel.cli.local.FreePorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.awaitility.core.ConditionTimeoutException;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium that can reach only this machine. */
final class Browser implements AutoCloseable {
    /** Selenium would take any port that is unbound just now, such as that of a node which is restarting. */
    private final int port = FreePorts.claim();

    private final ChromeDriver driver;

    /** Skips the test if there is none. */
    Browser() {
        Optional<Path> installed = Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(folder -> Path.of(folder, "chromedriver"))
                .filter(Files::isExecutable)
                .findFirst();
        if (installed.isEmpty()) {
            Skips.HERE.because(
                    "Nothing was tested in a browser, because there is no chromedriver on the PATH. Try 'apt install chromium chromium-driver'.");
        }
        var options = new ChromeOptions()
                .addArguments(
                        "--headless",
                        "--no-sandbox",
                        "--disable-gpu",
                        "--disable-dev-shm-usage",
                        "--window-size=1400,1000",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, Level.SEVERE.getName()));
        options.setAcceptInsecureCerts(true);
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(installed.orElseThrow().toFile())
                        .usingPort(port)
                        .withTimeout(RealProcessTest.PATIENCE)
                        .build(),
                options);
    }

    void open(String url) {
        driver.get(url);
    }

    /** The text of all that matches, taken at one moment, since the page redraws itself. */
    List<String> texts(String selector) {
        var found = (List<?>) Objects.requireNonNull(driver.executeScript(
                "return [...document.querySelectorAll(arguments[0])].map(each => each.innerText)", selector));
        return found.stream().map(String::valueOf).toList();
    }

    void awaitText(String selector, String pattern) {
        Pattern wanted = Pattern.compile(pattern);
        await(selector, "show " + pattern, texts -> texts.stream().anyMatch(wanted.asPredicate()));
    }

    void awaitTexts(String selector, String... wanted) {
        await(selector, "be " + List.of(wanted), List.of(wanted)::equals);
    }

    private void await(String selector, String what, Predicate<List<String>> condition) {
        try {
            RealProcessTest.await(selector, () -> condition.test(texts(selector)));
        } catch (ConditionTimeoutException never) {
            throw new AssertionError(
                    "%s should %s, but is %s. Errors: %s".formatted(selector, what, texts(selector), errors()), never);
        }
    }

    /** Until the page has had so many more answers from a path. */
    void awaitAnswers(String path, int count) {
        evaluate("performance.clearResourceTimings()");
        String enough =
                "performance.getEntriesByType('resource').filter(each => each.name.endsWith(arguments[0])).length >= arguments[1]";
        RealProcessTest.await(
                count + " answers from " + path,
                () -> evaluate(enough, path, count).equals("true"));
    }

    /** A page comes up a moment after the click on its tab has returned. */
    private WebElement onceShown(String selector) {
        RealProcessTest.await(selector + " to be shown", () -> isShown(selector));
        return driver.findElement(By.cssSelector(selector));
    }

    boolean isShown(String selector) {
        return driver.findElement(By.cssSelector(selector)).isDisplayed();
    }

    /** Presses a button that copies, and reads the clipboard. */
    String copiedBy(String selector) {
        driver.setPermission("clipboard-read", "granted");
        // It says so only for a moment, so the page itself takes note.
        driver.executeScript("""
                const button = document.querySelector(arguments[0]);
                window.saidCopied = false;
                new MutationObserver(() => saidCopied ||= button.innerText === "Copied").observe(button, { childList: true });""", selector);
        click(selector);
        RealProcessTest.await(
                selector + " to say Copied", () -> evaluate("saidCopied").equals("true"));
        return String.valueOf(driver.executeScript("return navigator.clipboard.readText()"));
    }

    String evaluate(String expression, Object... arguments) {
        return String.valueOf(driver.executeScript("return " + expression, arguments));
    }

    /** Selects the text of the first that matches, and returns it. */
    String select(String selector) {
        evaluate("getSelection().selectAllChildren(document.querySelector(arguments[0]))", selector);
        return selection();
    }

    String selection() {
        return evaluate("String(getSelection())");
    }

    /** The text of all that matches and is wider than its box. */
    String cutOff(String selector) {
        return evaluate(
                "[...document.querySelectorAll(arguments[0])].filter(each => each.scrollWidth > each.clientWidth).map(each => each.innerText).join()",
                selector);
    }

    void resize(int width) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 1500, "deviceScaleFactor", 1, "mobile", false));
    }

    /** The second click of a double click, however long ago the first was. */
    void clickAgain(String selector) {
        evaluate(
                "document.querySelector(arguments[0]).dispatchEvent(new MouseEvent('click', { detail: 2, bubbles: true, cancelable: true }))",
                selector);
    }

    void reload() {
        driver.navigate().refresh();
    }

    void back() {
        driver.navigate().back();
    }

    void click(String selector) {
        onceShown(selector).click();
    }

    void enter(String selector, String text) {
        type(selector, text + "\n");
    }

    void type(String selector, String text) {
        onceShown(selector).clear();
        driver.findElement(By.cssSelector(selector)).sendKeys(text);
    }

    /** Exceptions, failed loads and breaches of the content policy since the last call. */
    List<String> errors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(Object::toString)
                .toList();
    }

    void saveScreenshot(String name) throws IOException {
        Files.write(Path.of("target", name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
        FreePorts.release(port);
    }
}
