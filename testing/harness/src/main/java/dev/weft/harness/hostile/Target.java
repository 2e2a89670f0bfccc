package dev.weft.harness.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import javax.net.SocketFactory;

/**
 * A gateway to attack.
 *
 * @param users the names under which the attackers come; the first is the one that a lone attacker uses
 * @param password theirs, where one is asked
 * @param join a query that they may run, and that is light but uses every node
 */
public record Target(URI url, SocketFactory sockets, List<String> users, Optional<String> password, String join) {
    /** A gateway that takes any name at its word. */
    public static Target trusting(URI url, String join) {
        List<String> users =
                IntStream.range(0, 300).mapToObj(user -> "stranger" + user).toList();
        return new Target(url, SocketFactory.getDefault(), users, Optional.empty(), join);
    }

    String user(int index) {
        return users.get(index % users.size());
    }

    /** The header that says who sends a request. */
    String signature(String user) {
        return password.map(known -> signature(user, known)).orElse("X-Trino-User: " + user);
    }

    static String signature(String user, String password) {
        return "Authorization: Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
    }
}
