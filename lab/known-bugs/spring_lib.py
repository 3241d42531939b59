"""Spring Boot 3.5 with the project's starter. Needs Maven, to fetch Spring."""

import glob
import os

from views_lib import HOME, beside, build_path, compiled, libraries


def with_spring(script):
    jars = libraries(
        "spring",
        "org.springframework.boot:spring-boot-starter-jdbc:3.5.16",
        "org.springframework.boot:spring-boot-starter-actuator:3.5.16",
    )
    # Only to compile the starter, which also knows Boot 4.
    boot4 = libraries("boot4", "org.springframework.boot:spring-boot-health:4.2.0")
    health = ":".join(jar for jar in glob.glob(boot4) if os.path.basename(jar).startswith("spring-boot-health"))
    # Spring brings logback, which clashes with the launcher's own logger.
    own = ":".join(
        jar
        for part in build_path().split(":")
        for jar in glob.glob(part)
        if jar.endswith(".jar")
        and "slf4j-simple" not in jar
        and not os.path.basename(jar).startswith(("micrometer", "prometheus", "kestrel.jar", "kestrel-lab"))
    )
    path = f"{jars}:{own}:{HOME}/integrations/spring/src/main/resources"
    classes = compiled(
        f"{path}:{health}", "integrations/spring/src/main/java/io/kestrel/spring/*.java", beside(script)
    ).split(":")[0]
    return f"{classes}:{path}"
