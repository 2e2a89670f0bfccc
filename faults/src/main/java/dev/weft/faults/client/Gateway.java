package dev.weft.faults.client;

import java.net.URI;

/** A gateway, under the name by which faults refer to it. Parameters of the URL go to the JDBC driver. */
public record Gateway(String name, URI url) {
    /** Left alone, the driver tries a dead or frozen gateway for two minutes. */
    String jdbcUrl() {
        return "jdbc:trino://" + url.getAuthority() + "/weft/main?timeout=8s"
                + (url.getScheme().equals("https") ? "&SSL=true" : "")
                + (url.getQuery() == null ? "" : "&" + url.getQuery());
    }
}
