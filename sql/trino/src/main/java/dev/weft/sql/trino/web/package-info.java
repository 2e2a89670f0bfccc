/** What a node answers over HTTP, beside Trino's protocol and around it. */
package dev.weft.sql.trino.web;
