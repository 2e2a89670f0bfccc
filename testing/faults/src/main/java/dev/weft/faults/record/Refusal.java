package dev.weft.faults.record;

import dev.weft.faults.record.Event.Call;
import java.util.Optional;
import java.util.stream.Stream;

/** Why a user was turned away. */
public enum Refusal {
    PASSWORD("Authentication failed"),
    PRIVILEGE("Access Denied");

    private final String words;

    Refusal(String words) {
        this.words = words;
    }

    public static Optional<Refusal> of(Call call) {
        return Stream.of(values())
                .filter(refusal -> !call.succeeded() && call.error().contains(refusal.words))
                .findFirst();
    }
}
