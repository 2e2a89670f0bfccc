package dev.weft.sql.connector.read;

import dev.weft.sql.extension.statement.Part;
import io.trino.spi.HostAddress;
import java.util.List;

/** A part of a provided table or of a table function. */
public record PartSplit(Part part, List<HostAddress> hosts) implements Part.Carrier {
    @Override
    public boolean isRemotelyAccessible() {
        return !part.gateway();
    }

    @Override
    public List<HostAddress> getAddresses() {
        return hosts;
    }

    @Override
    public long getRetainedSizeInBytes() {
        return 256 + part.payload().length();
    }
}
