/** What every other package here needs: time, JSON, durable small files and listeners. */
package dev.weft.cluster.base;
