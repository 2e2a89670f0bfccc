/** What the clients sent and got back, and what befell the cluster meanwhile. */
package dev.weft.faults.record;
