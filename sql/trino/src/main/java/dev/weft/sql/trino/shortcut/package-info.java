/**
 * Answers clients' statements without making queries of them: from the result of an equal statement, or by a kept plan that the
 * gateway runs on one thread. A shortcut gives only successes. Whatever it cannot answer, for any reason, becomes an ordinary query.
 */
package dev.weft.sql.trino.shortcut;
