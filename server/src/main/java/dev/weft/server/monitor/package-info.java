/** What a node tells load balancers and Prometheus about itself. */
package dev.weft.server.monitor;
