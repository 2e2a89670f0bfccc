/** Small commands for operators. */
package dev.weft.server.admin;
