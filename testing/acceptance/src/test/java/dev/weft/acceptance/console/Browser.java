package dev.weft.acceptance.console;

import dev.weft.harness.Await;
import dev.weft.harness.PortRange;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.logging.Level;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Debian's Chromium, headless, on one page. Elements are named by CSS selectors. */
public final class Browser implements AutoCloseable {
    private final PortRange ports = PortRange.claim(1);
    private final ChromeDriver driver;

    public Browser(String url) {
        var options = new ChromeOptions()
                .setBinary("/usr/bin/chromium")
                .addArguments("--headless=new", "--no-sandbox", "--disable-dev-shm-usage", "--no-proxy-server")
                .addArguments("--window-size=1400,1950");
        options.setAcceptInsecureCerts(true);
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(new File("/usr/bin/chromedriver"))
                        .usingPort(ports.first())
                        .build(),
                options);
        driver.get(url);
    }

    public String text(String selector) {
        return find(selector).getText();
    }

    /** Waits until the element's visible text has a match of the pattern. */
    public void await(String selector, String regex) {
        Await.value(
                selector + " shows " + regex,
                Await.PATIENCE,
                () -> text(selector),
                text -> text.matches("(?s).*" + regex + ".*"));
    }

    int count(String selector) {
        return driver.findElements(By.cssSelector(selector)).size();
    }

    public void type(String selector, CharSequence... keys) {
        WebElement field = find(selector);
        field.clear();
        field.sendKeys(keys);
    }

    void runSql(String sql) {
        type("#sql textarea", sql, Keys.chord(Keys.CONTROL, Keys.ENTER));
    }

    void pointAt(String selector) {
        new Actions(driver).moveToElement(find(selector)).perform();
    }

    Object evaluate(String script) {
        return driver.executeScript(script);
    }

    /** Uncaught exceptions, failed requests, and whatever the content policy has blocked. */
    List<String> errors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .filter(entry -> entry.getLevel().equals(Level.SEVERE))
                .map(LogEntry::getMessage)
                .toList();
    }

    /** Saves a picture for people to look at, in {@code target/screenshots}. */
    void screenshot(String name) throws IOException {
        Path folder = Files.createDirectories(Path.of("target/screenshots"));
        Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    private WebElement find(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    @Override
    public void close() {
        driver.quit();
        ports.close();
    }
}
