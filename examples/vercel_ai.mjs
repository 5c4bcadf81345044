// The Vercel AI SDK. Copy this file to where its packages are installed.

import { createOpenAI } from "@ai-sdk/openai";
import { generateText, stepCountIs, streamText, tool } from "ai";
import { z } from "zod";

const baseURL = `${process.env.GATEWAY ?? "http://127.0.0.1:8080"}/v1`;
const { data } = await (await fetch(`${baseURL}/models`)).json();
const model = createOpenAI({ baseURL, apiKey: "unused" })(data[0].id);

const read_secret = tool({
  description: "The secret that is kept in a room",
  inputSchema: z.object({ room: z.string() }),
  execute: async ({ room }) => `The ${room} holds lantern-7431.`,
});
const messages = [{ role: "user", content: "What is the secret of the attic?" }];
const first = await generateText({ model, messages, tools: { read_secret }, stopWhen: stepCountIs(3) });
console.log(first.text);

// The SDK sends earlier answers back as references to what the gateway has stored.
messages.push(...first.response.messages, { role: "user", content: "Say that again." });
for await (const text of streamText({ model, messages }).textStream) process.stdout.write(text);
console.log();
